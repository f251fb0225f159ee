# A proxy on a node with no replica of its service answers 503 for good

**Found by** the last check of a record under faults. With four sink nodes and `"partitions": 1`, the fourth proxy refused every request, while `status` and `/readyz` looked healthy. It served in 0.4.0.

**Cause.** [A new proxy waits to hear what to mask](added-node-shows-former-secret.md), and its peers tell only nodes that have had a replica. That fix took "no replica" for a passing state, but `init` makes such nodes.

**Open, and not tried.** Undoing the fix would have that node show former secrets and other nodes' tokens. Peers could go by the services in a node's certificate instead, and the node should not be ready while it waits.
The default number of partitions puts a replica on every node.

**Test.** test/cases/operator/proxy-with-no-replica-never-serves.py.
