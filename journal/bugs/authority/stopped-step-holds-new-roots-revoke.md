# A stopped step held up the revoke of a root that it never had

Status: fixed.

**Found by** a check of clients' records. A step with a stuck call was stopped, and its workflow was rebound. The rebind did not name the step as left behind, and the new root's revoke waited for it.

**Cause.** Such a step stays behind without an error, so that no handover waits for it. That was decided only after the new root had listed it, and the rebind counted only errors.

**Fix.** A rebind asks the steps' homes first, and has no stopped step adopted. The home reports each step that stayed.
Leaving the step out of its family's adoption was not enough: its own rebind, which follows the parent's, listed it again.
A step whose stop races the rebind, or whose home is silent, can still be listed. That root's revoke then waits for it, which is safe.

**Cost.** The rebind of a carrier with steps on another shard takes one more round trip, or a timeout of about 300 ms.

**Tests.** test/cases/authority/stopped-step-holds-new-roots-revoke.py.
