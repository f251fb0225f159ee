# `status` advised a `node remove` that was refused

Status: fixed.

**Found by** a tester of repair. Two members of a group of five died, and the one spare took the place of the first. `status` advised `node remove` of that node, which was refused with "has not finished moving off".

**Cause.** Since 0.7.0 a node stays until every member has saved the group's new members, because its copy may be needed. The second dead member never does. The advice looked only at whether the node was still a member.

**Fix.** While the node votes or is leaving, `status` says which group has not finished its move, and that its silent members must be brought back or replaced first. The refusal is unchanged.

**Cost.** The removal still waits for the second member, where release 0.6.0 allowed it at once.

**Tests.** `TestTheOutlookAdvisesARemovalOnlyOnceTheMoveHasFinished`, and [the case](../../../test/cases/disks/status-advises-refused-removal.py), which is run by hand because it goes by time.
