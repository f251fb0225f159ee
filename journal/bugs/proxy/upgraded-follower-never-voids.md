# An attempt that a node of 0.4.0 left open holds its revoke after the upgrade

Status: open.

**Found by** a tester of upgrades. Each sink had an attempt open at its embedded upstream when it was stopped and upgraded. Only the leader's was settled, and now none is. **This is still open.**

**Cause.** [A resolver now voids only what it knows to be its own](../postgres-and-river/second-resolver-voids-transactions.md), and 0.4.0 marks no attempt.

**A fix that was undone** let the node with the holder's lock void it. That proves who made the attempt, and not where it went, so [a revoke was acknowledged too early](upgraded-follower-voids-at-other-upstream.md).

**Why no fix is safe.** For an embedded upstream, 0.4.0 writes the address neither in the permit nor in the data directory. A resolver that claims the empty scope settles these, on its owner's word.

**Test.** test/cases/disks/upgraded-follower-never-voids.py.
