# An attempt that a follower of 0.4.0 left open held its revoke after the upgrade

**Found by** a tester of upgrades. Each sink had an attempt open at its embedded upstream when it was stopped and upgraded. Only the leader's was settled.

**Cause.** [A resolver now voids only what it knows to be its own](second-resolver-voids-transactions.md). 0.4.0 marks no attempt, so only the node with the holder's lock knows one.
But a node's resolver is given only the partitions that it leads.

**Fix.** The sweep for dead holders lists all partitions. It hands the resolver each voidable permit whose holder has stopped, had this node's lock, and has no mark.
That is the proof that a leader already needed. A holder with a handler's mark no longer passes for one of 0.4.0, as it did once that handler was taken out of the node.

**Cost.** None for other permits. If the service has a handler too, or the node's lock is lost with its disk, no node can prove such an attempt its own, and it waits as before.

**Test.** `TestAFollowerVoidsTheAttemptsThatOnlyItKnows` in guard.
