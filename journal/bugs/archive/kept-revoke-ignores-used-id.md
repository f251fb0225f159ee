# A revoke that ends as `KEY_REUSED` has cut its root

Status: fixed.

**Found by** a tester of the wait for the archive. A revoke of an exact epoch came during the wait, with a request id that had been used for another root. It was kept, and its repeat after the wait got `KEY_REUSED`.
The root was revoked all the same. A client that retries by itself shows only the refusal, with its advice to choose a new id. Outside a wait, the same call cuts nothing.
That breaks promises C13 and C19: the same id with other roots is `KEY_REUSED`, and that reason changes nothing.

**Cause.** For exact epochs, `keepRevoke` in internal/server/authorityapi/indoubt.go checks only that they exist. It leaves out `claimID`, even where the id's shard answers. By reading, a kept revoke also leaves its own id free for other roots.

Release 0.6.0 does not have it, since it refuses the call during the wait.

**Fix.** The node ties the id to the epochs before it has the revoke kept, and refuses the call if that fails.

**Cost.** A revoke with a request id is not kept while the id's shard is down. It gets `UNAVAILABLE`.

**Test.** [The case](../../../test/cases/disks/kept-revoke-ignores-used-id.py).
