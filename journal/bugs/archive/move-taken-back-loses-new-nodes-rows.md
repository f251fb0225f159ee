# A move of the archive that is taken back leaves a new node's rows at the other place

Status: fixed.

**Found by** a tester of the operator's tools, who copied the archive, ran `archive set` with the new place, and replaced a sink before the rolling restart.
The new node got the new place in its files, and its partitions moved the rows of ended roots there. The tester then ran `archive set` with the first place, and restarted every node.
In a like run, `status` said meanwhile that the restore point lacked those partitions, and gave no cause. The command exited 0, and did not ask to keep the other place. No node ever fetched from there, so the ledgers of three to five of nine revoked roots stayed `UNAVAILABLE`.
`status` and `archive check` call the objects missing and advise a backup, which lacks them. Their only copy is at the place that was given up, so deleting that place loses confirmed rows for good.
That breaks the promise that every confirmed acceptance is in the ledger. docs/archive.md says that each node fetches what it wrote at the old place when it restarts.

**Cause, before the fix.** `addNewcomer` in internal/server/config/grow.go gives a new node the plan's new place. `Keeper.arrive` in internal/server/generations/move.go records an arrival only for the nodes that the move lists, which are those that the plan had at `archive set`.
So `stageOfMove` finds no arrival and no new restore point, and says `notBegun`. `beginMove` then takes the move back and clears `MovedFrom`.
By reading, a move to a third place leaves the rows behind in the same way, and so do the nodes of an isolated service that is added during the move.

Release 0.6.0 has it too.

**Fix.** Every node records its arrival, and any arrival means that the move has begun. `archive set` then refuses to take it back or to go elsewhere until it is finished. Only the listed nodes are waited for, as before, since a node that is added long after a move must not make its restore points count as incomplete.

**Test.** [The case](../../../test/cases/archive/move-taken-back-loses-new-nodes-rows.py).
