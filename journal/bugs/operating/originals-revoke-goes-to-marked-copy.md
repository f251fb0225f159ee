# A marked copy acknowledged a revoke that was made with the original's cluster file

Status: fixed.

**Found by** a tester of the fixes to the operator's tools. A backup under test had an address that the original had left, and an operator's cluster.json still listed it. The copy acknowledged the revoke, and the original went on committing.

**Cause.** [A client compared ids](copy-acknowledges-originals-revoke.md) only if its own was not empty, and a cluster that was never moved has an empty one. Release 0.6.0 escaped by luck: its copy handed out the original's URLs.

**Fix.** A client from a cluster file, and an edge, take a map only from a node with their own id, even an empty one. Only a client from bare URLs takes any.

**Cost.** After a real offline move, every copy of cluster.json and edge.json must be replaced.

**Test.** test/cases/disks/originals-revoke-goes-to-marked-copy.py.
