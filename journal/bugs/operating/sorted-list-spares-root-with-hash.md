# A sorted list spared a root whose id begins with #

Status: fixed.

**Found by** a tester of the operator's tools. `sort -u` put the row of `#4711` above the header. `revoke --from` took it for a comment and exited 0, and the root went on.

**Cause.** Above the header, a comment was looked up only as a whole line. Below it, the first cell was looked up only beside a good epoch.

**Fix.** Lines above the header are read as those below it are. The first cell of every comment, also in a plain list, is looked up without an epoch, and the list is refused if that names a root which the set lacks.

**Cost.** One or two more lookups for each comment.

**Test.** `TestNoRootsRowIsTakenForAComment` and `test/cases/archive/sorted-list-spares-root-with-hash.py`.
