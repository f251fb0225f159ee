# The front's tests on real processes took a stall for a failure

Status: fixed.

**Found by** running the race build of `internal/server/front` on crowded cores, while the test and its nodes were paused together at random for up to three seconds.

**Cause.** The scenarios made each call once. After a stall, a healthy cluster rightly answers `OVERLOADED`, `STALE_VIEW`, `UNAVAILABLE` or `OUTCOME_UNKNOWN`, and asks for the call again.

**Fix.** If [the meter of stalls](second-tries-needed-no-stall.md) saw a stall under a call, the scenarios repeat the call after those four answers, after a rebind's `IN_PROGRESS`, and after a list that names an unreachable group, for up to a minute. A first commit may be a replay only if a commit's outcome was unknown. Likewise, a reused request id may have cut its epoch only if a revoke's outcome was unknown. The calls that create many roots at once repeat `OVERLOADED` without a stall too, as they always did.

**A wrong first attempt.** Repeating every call broke the scenario in which a block races for its request id. The `KEY_REUSED` of a repeat says nothing of the attempt before it, so those two revokes are still sent once.

**Cost.** The scenarios miss one of those four answers if it is given without cause during a stall, and a repeat succeeds.

**A second reader** found them less strict while they repeated calls without a stall: a first commit could always say `OUTCOME_UNKNOWN` and then be replayed. Every other answer, and every refusal that lasts, still fails, and the tests with scripted leaders repeat nothing.
A disk can stall the nodes and not the test's own process, so the meter also syncs a file.
One waiver was too wide: any earlier revoke of the scenario could excuse the reused ids. Now only those revokes themselves can.
