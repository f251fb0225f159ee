# A new node got more than its disk could hold

Status: fixed.

**Found by** a tester of replicas, who added a sink with a small disk. Its share made it low on disk, and those groups refused every effect.

**Cause.** Repair asked only whether a node was low already.

**Fix.** Nodes report their room and their stores' sizes. A node takes a lost replica only if the store fits, and a share only if it fits twice. A node of 0.6.0 reports neither, and is treated as before.

**Cost.** Each node lists its stores' files every 5 s. A spare with less than 256 MiB beyond its reserve is never used.

**Tests.** test/cases/replicas/share-fills-small-disk.py, and "a spare that is too small" in `TestPlan`.
