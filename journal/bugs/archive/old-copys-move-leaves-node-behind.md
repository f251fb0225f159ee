# A move of the archive from an old copy of the directory leaves an added node behind

Status: fixed.

**Found by** a tester of the operator's tools, who added a spare sink, went back to a copy of the directory from before that, and moved the archive from there.
`archive set` exited 0. After the rolling restart of the nodes that it wrote files for, `archive check` found the new place sound and `status` was healthy, while the spare still used the old place.
Once the spare had replaced a sink, the restore points lacked the partitions that it led, and `status` did not name the cause. By then the operator may have deleted the old place, as the check allowed.
docs/archive.md says that the check waits for every node, spares included, and docs/operating.md that the cluster refuses an old copy of the directory.

**Cause, before the fix.** `beginMove` in internal/server/generations/move.go lists the plan's nodes, and not the cluster's, as those that must arrive. `node add` changes no key, so `CheckCurrent` takes a copy that lacks the node for current.
`NodeStatus.archive` would show the node's place, but neither `status` nor the check compares it.

Release 0.6.0 has it too.

**Fix.** `archive set` refuses to move the archive from a directory that lacks a node of the newest restore point, at the old place or in the copy. The first attempt read only the copy, which may be older than the node.
The command must work while the cluster is down, so it cannot ask the cluster, and a node is known to it only from the next point on, a few seconds after `node add`. The case waits for that point.

**Test.** [The case](../../../test/cases/archive/old-copys-move-leaves-node-behind.py).
