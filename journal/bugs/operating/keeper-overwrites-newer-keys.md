# The keeper overwrote the nodes' keys with those of an older backup

Status: fixed.

**Found by** a tester of the operator's tools. The directory's Secret was put back from before a rotation. The keeper replaced revision 3 by revision 1 in the nodes' Secrets, and no node could start again.

**Cause.** `save` replaced each Secret, whatever it held.

**Fix.** The keeper first reads all the Secrets. It writes none if a node's `keys.json` there has a higher revision, or has keys of the same revision that the directory lacks. `rotate reclaim` raises the revision, and so still gets through.

**Test.** test/cases/operator/keeper-overwrites-newer-keys.py and `TestKeysFollowOnlyThoseThatTheyHaveOrReplace`.
