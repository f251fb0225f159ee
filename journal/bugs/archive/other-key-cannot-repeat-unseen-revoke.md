# A revoke that was sent during a wait for the archive cannot be repeated with another key

Status: open.

**Found by** a tester of the core, who read the fix that saves the request id of such a revoke.
`rootfence revoke run --out DIR` was sent while the cluster waited for the archive. After the wait, the same command with another revoker's key exited 1 with `KEY_REUSED` and "nothing was revoked", and wrote no certificate. It exited 0 before that fix.
The command's help promises that the same command goes on with the same epochs. A change of key is likely here, since the wait also keeps the revokes of keys. The message names the way out, which is `--epoch` or `--afresh`.

**Cause.** `record.seen` in internal/cli/incident/unseen.go learns the epoch by a dry run with the saved request id. The cluster ties an id that names no epoch to the key that first sent it.

By reading, release 0.6.0 does not have it, since it saves no request id.

**Test.** [The case](../../../test/cases/disks/other-key-cannot-repeat-unseen-revoke.py).
