# Four tests tried again whether or not the machine had stalled

Status: fixed.

**Found by** a second reader of the changes that let tests outlast a stall.

**How it showed.** [The hostile table](hostile-table-on-a-crowded-machine.md) played a late row again, ["slow but alive"](integration-tests-that-a-stall-failed.md) gave its holder more keys, [the front's scenarios](fronts-scenarios-took-a-stall-for-a-failure.md) repeated a refused call, and [the test of an upload](stream-test-hung-on-a-slow-machine.md) passed over a refusal. So each could miss a fault that comes only at times.

**Cause.** The tests could not tell a stall from a fault, and took every first failure for a stall.

**Fix.** The meter in `test/stall` sleeps for 10 ms and syncs a small file, again and again, and notes each delay of over 100 ms. A test tries again only if such a delay, or the two seconds after it, overlapped its first try. On a calm machine the first try counts, as it did before those changes.

**Cost.** A fault that falls into a stall still gets a second try. A stall of one node alone, which the meter cannot see, fails the test. The test of a paused leader had a meter of its own, with a limit of 250 ms and no grace, and now uses this meter.

**Tests.** `TestAMeterExcusesOnlyTheTriesNearAStall`, `TestAMeterSeesItsProcessStopped`, `TestNoCallIsRepeatedOnACalmMachine` and `TestTheJudgeTellsAnAgentsDelayFromAStall`.
One fault was planted by hand in the first try of each of the four tests, and each test failed: a late acknowledgement, a holder stopped for 2.5 s, a commit's `OUTCOME_UNKNOWN` and an upload's error. Each passed with the same fault once a stall was added. Without the faults, each passed while it and its nodes were stopped together at random for up to three seconds.

**A second reader** compared the tests with those at 2bf4fa94. With no stall they are as strict as then: the first try counts, and the limits are the same. They are less strict in these ways:

- A fault gets a second try if it falls into a stall or the two seconds after it. A busy disk can delay a sync by 100 ms that often, and so can the nodes under test, so on a crowded machine most tries may be excused.
- After one stall, the front's calls and the upload are repeated until their deadline, and not only within the grace.

The test of a paused leader is less strict than just before this change, by the lower limit and the grace. The hostile table also keeps the new control for an ignored question.

The meter cannot leak a goroutine, since the test's context ends before its cleanup waits for that goroutine, and the file is closed after that. In a `synctest` bubble it is started inside, and uses only the bubble's timers. Its state is under one lock, which is never held during a sync, and its tests pass under the race detector. A sync that never returns would hold the cleanup, but no call of `During`.
