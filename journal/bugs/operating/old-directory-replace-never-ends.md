# `node replace` in an old copy removed the node, and then failed at every repeat

Status: fixed.

**Found** by a tester of the operator's tools. It never said to erase the node.

**Cause.** Forgetting the node passed the check of the keys, though it writes none for a node.

**Fix.** A removal checks only that the directory is this cluster's.

**Test.** `TestAnOldCopyOfTheDirectory`.
