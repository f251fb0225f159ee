# A clean stop ends calls at other nodes as unknown

Status: fixed in part.

Found by a tester of disks. In 32 clean stops on a busy machine, 22 of 55,029 calls at another node got `OUTCOME_UNKNOWN`.

| cause | fix, in `internal/replica/handover.go` |
|---|---|
| The host stopped as soon as it no longer led, so requests on their way got no refusal | It stays until 150 ms after its last leadership or refusal |
| A caller that was idle still took the stopped node for the leader, for up to 2 s | A leader that resigns tells every node that has called it |
| The leader gave its requests 50 ms, which a slow disk or a crowded machine outlasts | It waits up to 3 s for the two commits that a request may need. A long poll still gets 50 ms |
| A caller gave its calls up 100 ms after any refusal | It waits while the old leader says that it is finishing |

Run side by side on a crowded machine, the old program ended 26 of 60,264 calls so, at 8 of 33 stops. The new one ended none of 61,547, at 30 stops.

**Cost.** A clean stop takes 150 ms longer. On slow disks a handover holds new requests back for longer.

**Tests.** `TestAHandoverWaitsForACommitOnSlowDisks`, `TestAnIdleCallerSendsNothingToALeaderThatHasResignedAndStopped` and `TestANodeThatHasResignedRefusesWhatWasOnItsWay`.

**Not covered.** A commit that takes longer than its call may wait, and a leader whose own disk has stalled. Both are faults, and the call's retry gets its answer. Slow disks had [two more causes](slow-commit-outlasts-handover.md).
