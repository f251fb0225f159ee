# A forked Python worker could never call the cluster

Status: fixed.

A tester of the clients started a resolver and forked workers at once. Each call of a worker failed after 8 s.

**Cause.** The child inherited the map's lock from a thread that it did not have. The guard's two threads had the same mistake, and a child would have reported its parent's permits as alive.

**Fix.** `_fork.py` makes their locks and state anew in a child. **Cost.** None.

**Test.** `test_a_child_that_is_forked_while_the_map_is_fetched_can_call`.

**A first attempt** mended only those locks, and the case still hung. A dump of the child showed it waiting for Python's own lock on the module `idna`, which the parent's first connection was importing. It is now imported with the client.
