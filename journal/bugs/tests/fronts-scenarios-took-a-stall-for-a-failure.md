# The front's tests on real processes took a stall for a failure

Status: fixed.

**Found by** running the race build of `internal/server/front` on crowded cores, while the test and its nodes were paused together at random for up to three seconds.

**Cause.** The scenarios made each call once. After a stall, a healthy cluster rightly answers `OVERLOADED`, `STALE_VIEW`, `UNAVAILABLE` or `OUTCOME_UNKNOWN`, and asks for the call again.

**Fix.** The scenarios repeat a call after those four answers, after a rebind's `IN_PROGRESS`, and after a list that names an unreachable group, for up to a minute. A first commit may be a replay only if a commit's outcome was unknown. Likewise, a reused request id may have cut its epoch only if a revoke's outcome was unknown. `TestCallsOutlastAPausedLeader` is about callers that never retry, so during a pause it repeats a call only if the test's own process stood still for 250 ms under that call.

**A wrong first attempt.** Repeating every call broke the scenario in which a block races for its request id. The `KEY_REUSED` of a repeat says nothing of the attempt before it, so those two revokes are still sent once.

**Cost.** The scenarios no longer notice one of those four answers if it is given without cause and a repeat succeeds.

**A second reader** found them less strict by that cost, which includes a first commit that always says `OUTCOME_UNKNOWN` and is then replayed. Every other answer, and every refusal that lasts, still fails, and the tests with scripted leaders repeat nothing.
Repeating only after a stall of the test's own process would not do, since a disk can stall the nodes alone.
One waiver was too wide: any earlier revoke of the scenario could excuse the reused ids. Now only those revokes themselves can.
