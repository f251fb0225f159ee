# An operator's key can still vouch after its revoke was kept

Status: open.

**Found by** a tester of the core. The cluster waited for the archive, and kept the revoke of an operator's key. Seconds later, `node vouch` with that key exited 0 and ended the wait of every group of the authority, and roots acted again with the store still down.
docs/archive.md says that a key whose own revoke is kept is never accepted again. A vouch is the one call that can make old disks serve, and it also releases the roots whose revokes could not be kept.

**Cause.** `mayVouch` in internal/server/admin/vouch.go goes by the node's copy of the control state. Kept revokes are apart from that state, and only the control group's leader judges keys by them. By reading, `status` accepts the key in the same way.

Release 0.6.0 keeps no revoke of a key, and promises none.

**Test.** [The case](../../../test/cases/disks/key-vouches-after-its-kept-revoke.py).
