# One root's uploads took every file for bodies

Status: fixed.

**Found by** a tester of the proxy's fixes. With 4,096 open files and 600 uploads of one root, another root's only upload got 429.

**Cause.** The new bound on files had no share for each root, unlike those on memory and disk.

**Fix.** A root may have a quarter of the files for bodies.

**Test.** [The case](../../../test/cases/proxy/one-root-takes-all-files-for-bodies.py).
