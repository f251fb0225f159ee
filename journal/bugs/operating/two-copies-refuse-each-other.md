# Two copies of the directory each sent the operator to the other

Status: fixed.

**Found** by a tester of the operator's tools. One had added a service and the other had rotated a key, and neither could add a node.

**Cause.** That of [the backup that could replace no node](../replication/backup-cannot-replace-dead-node.md).

**Fix.** The same. The copy with the newer keys adds nodes. Nothing merges two copies, so neither can rotate or add a service, or add a node to the first one's service.

**Test.** `TestAnOldCopyOfTheDirectory`.
