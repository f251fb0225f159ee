# A write that waited for a processor passed for a slow disk

Status: fixed in part.

**Found by** a tester of overload. Leaders changed with no fault while their nodes were short of processors.

**Cause.** A write's delay was counted from the moment at which it was queued, and so included the wait for the log's actor to run.

**Fix.** Only the calls to the disk are timed. The simulators play a slow disk by holding that actor back, so they set `LogStepIsDisk`.

**Cost.** A leader that alone is short of processors no longer hands over for that.

**Still open.** A thread that returns from a sync must get a processor before it reads the clock, and a leader that is starved for half a second loses an election.

**Tests.** `TestAWriterThatWaitsForAProcessorMovesNoLeader`. test/cases/stress/overload-moves-leaders.py needs an idle machine.
