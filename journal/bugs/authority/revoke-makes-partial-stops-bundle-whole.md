# A partial stop's bundle verifies once its root is revoked, although a descendant's call may land

Status: fixed.

**Found by** a tester of stops. A stop was partial, and its untraced descendant had an open permit. The operator revoked the root, as the error advises, with another reason. That revoke and the repeated stop were both `PENDING`. The bundle of the stop's incident verified as whole and quiescent all the same, and `verify` exited 0. The promise is that the bundle is `UNAVAILABLE` until the stop is whole.

**Cause.** `checkNoneIsPartial` lets the bundle through as soon as `answerToStop` names any cut. The root's revoke belongs to another incident, so the bundle has only the partial stop, and no whole stop is ever made.

Release 0.6.0 spared the descendant outright, so this is what commit 80b5ae13 left of that bug.

**Fix.** When another cut completes a partial stop, the shard logs a `late-stop` event for that cut, which puts its certificate into the stop's bundle. The bundle is refused until the event is logged, and [the partial stop is pending](partial-stop-is-shown-acknowledged.md) until that cut is final.
A pending stop also stays out of the archive. Before, a partial stop lost its time there, so the check would have refused the bundle of every period.

**Test.** [The case](../../../test/cases/authority/revoke-makes-partial-stops-bundle-whole.py).
