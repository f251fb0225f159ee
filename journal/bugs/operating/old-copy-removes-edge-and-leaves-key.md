# `edge remove` in an old copy left the edge's key valid

Status: fixed.

**Found by** a tester who followed earlier leads. The edge had been removed and added again since the copy was made. The command said that it was removed, and its key still worked.

**Cause.** The command revoked the key that the local plan named, and asked the cluster nothing else.

**Fix.** It checks the cluster's id, lists the keys, and is refused if the edge has a working key that the directory lacks. The refusal names that key.

**Rejected.** Revoking every key with the edge's name could take another edge's, since a long name is cut short in its key's name.

**Test.** test/cases/leads/old-copy-removes-edge-and-leaves-key.py.
