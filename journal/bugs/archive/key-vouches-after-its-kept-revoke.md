# An operator's key can still vouch after its revoke was kept

Status: fixed in part.

**Found by** a tester of the core. The cluster waited for the archive, and kept the revoke of an operator's key. Seconds later, `node vouch` with that key exited 0 and ended the wait of every group of the authority, and roots acted again with the store still down.
docs/archive.md says that a key whose own revoke is kept is never accepted again. A vouch is the one call that can make old disks serve, and it also releases the roots whose revokes could not be kept.

**Cause.** `mayVouch` in internal/server/admin/vouch.go went only by the node's copy of the control state. Kept revokes are apart from that state, and only the control group's leader judges keys by them. By reading, `status` accepts the key in the same way.

Release 0.6.0 keeps no revoke of a key, and promises none.

**Fix.** A node of the authority that hears from a waiting control group asks it about the key, by offering a cut of no roots in the key's name. No message or stored field has changed. The group's refusal gives no cause, so the node refuses the vouch only if the same offer is taken from a name that no key has.

**Cost.** Such a vouch makes one more call, and waits 5 s longer if the control group has just gone down.

**What is left.** A sink may not send that request, so the key can still vouch for a sink. That needs a new request, and was not tried. A node that gets no answer from the control group also takes the vouch, since a vouch must work while that group is down.

**Tests.** `TestOnlyAKeptRevokeIsHeldAgainstAKey`, and [the case](../../../test/cases/disks/key-vouches-after-its-kept-revoke.py), which is run by hand because a stall can end the node's lease. [The sink's case](../../../test/cases/disks/key-vouches-for-sink-after-its-kept-revoke.py) is open.
