# A test of a stream's bound hung on a slow machine

Status: fixed.

**Found by** a run of CI on a machine with a third of its speed. The tests of `internal/server/front` ran under the race detector for over 35 minutes, and no stacks were kept.

**Cause.** `TestAStreamBoundsWhatItHasUnderWay` sends 131,072 calls to a scripted leader. The leader was a goroutine that answered from inside one `eventually`, which gives up after a minute. On a slow machine the calls took longer than that. The failure then ended only the leader's goroutine, and the test waited for answers that nobody would send. The product was not at fault.

**How it showed again.** Eight copies of the race build on two cores, each paused at random for up to two seconds, all hung there. One of them also failed `TestAHangUpWhileTheRequestIDIsCheckedStopsNoCut`, whose 30 attempts did not fit into the five seconds for which a node retries.

**Fix.** Every test with scripted leaders now runs in a `synctest` bubble, over a connection in memory. Neither the tests' limits nor the front's go by the machine's speed any more, and no workload or assertion has changed. The calls of every test in the package end after five minutes. A gated upstream also opens when its test ends, since the cleanup would otherwise wait for it after a failure.

**Cost.** Those tests no longer use TCP. The tests on real processes and the benchmarks still do.

**The same mistake elsewhere.** `TestTheEndOfObserveModeBreaksOffAnUpload` waited without a bound for an upload that a proxy with a lapsed lease may refuse. This was found by reading. The test now sends the upload again after a refusal if [the meter of stalls](second-tries-needed-no-stall.md) saw a stall, and bounds both of its waits.

**A second reader** found the scripted tests as strict. The upload's test at first passed over any refusal, so a refusal without a stall now fails it.
