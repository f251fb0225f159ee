# Four tests tried again whether or not the machine had stalled

Status: fixed.

**Found by** a second reader of the changes that let tests outlast a stall.

**How it showed.** [The hostile table](hostile-table-on-a-crowded-machine.md) played a late row again, ["slow but alive"](integration-tests-that-a-stall-failed.md) gave its holder more keys, [the front's scenarios](fronts-scenarios-took-a-stall-for-a-failure.md) repeated a refused call, and [the test of an upload](stream-test-hung-on-a-slow-machine.md) passed over a refusal. So each could miss a fault that comes only at times.

**Cause.** The tests could not tell a stall from a fault, and took every first failure for a stall.

**Fix.** The meter in `test/stall` sleeps for 10 ms and syncs a small file, again and again, and notes each delay of over 100 ms. A test tries again only if such a delay, or the two seconds after it, overlapped its first try. On a calm machine the first try counts, as it did before those changes.

**Cost.** A fault that falls into a stall still gets a second try. A stall of one node alone, which the meter cannot see, fails the test. The test of a paused leader had a meter of its own, with a limit of 250 ms and no grace, and now uses this meter.

**Tests.** `TestAMeterExcusesOnlyTheTriesNearAStall`, `TestAMeterSeesItsProcessStopped`, `TestNoCallIsRepeatedOnACalmMachine` and `TestTheJudgeTellsAnAgentsDelayFromAStall`.
One fault was planted by hand in the first try of each of the four tests, and each test failed: a late acknowledgement, a holder stopped for 2.5 s, a commit's `OUTCOME_UNKNOWN` and an upload's error. Each passed with the same fault once a stall was added. Without the faults, each passed while it and its nodes were stopped together at random for up to three seconds.
