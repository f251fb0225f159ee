# A limited revoker that could read all stopped nothing by label

Status: fixed.

**Found by** a tester of the authority. With `revoker:KEY,auditor`, the preview had other issuers' roots, and the revoke was then refused. The console did the same.

**Cause.** The command and the console expanded labels with the key's right to read.

**Fix.** They ask `ListRoots` for the `revocable` roots. A foreign root in a list now refuses the command before any cut, where other shards' roots had been cut under the words "nothing was changed".

**Cost.** None.

**Test.** `TestLeastAuthority/aLimitedRevokerThatMayReadAll`, and truth.test.js.
