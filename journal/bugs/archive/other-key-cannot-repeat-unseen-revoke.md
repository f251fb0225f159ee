# A revoke that was sent during a wait for the archive cannot be repeated with another key

Status: fixed in part.

**Found by** a tester of the core, who read the fix that saves the request id of such a revoke.
`rootfence revoke run --out DIR` was sent while the cluster waited for the archive. After the wait, the same command with another revoker's key exited 1 with `KEY_REUSED` and "nothing was revoked", and wrote no certificate. It exited 0 before that fix.
The command's help promises that the same command goes on with the same epochs. A change of key is likely here, since the wait also keeps the revokes of keys. The message names the way out, which is `--epoch` or `--afresh`.

**Cause.** `record.seen` in internal/cli/incident/unseen.go learns the epoch by a dry run with the saved request id. The cluster ties an id that names no epoch to the key that first sent it.

By reading, release 0.6.0 does not have it, since it saves no request id.

**Fix.** After `KEY_REUSED` the command asks for the root's newest epoch. If that is the first, the revoke can have taken no other, and the command goes on with it.

**Still open.** With several epochs, another key is refused as before, as test/cases/disks/other-key-cannot-tell-unseen-epoch.py shows. Its `--afresh` then drops the record without the epoch.
Taking the newest could cut an epoch that began since, and neither a revoke's reason nor two machines' clocks prove which one was taken. A fix needs the cluster to tell a second key what a request id is tied to, which changes the protocol.

**Test.** [The case](../../../test/cases/disks/other-key-cannot-repeat-unseen-revoke.py).
