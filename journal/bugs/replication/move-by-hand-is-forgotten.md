# A move by hand was forgotten

Status: fixed.

**Found by** a reader of the journal, and shown by a tester of the disks. sink-0 died between answering a move's check and getting the new map. Later the other two members lost their disks, and the three served sink-0's old log. Ten confirmed effects were lost.

**Cause.** Repair moves a replica only to [a standby](replaced-node-returns-to-empty-disks.md) that every member's disk names. A move by hand relied on the old node hearing of it afterwards.

**Fix.** `node move` and `node replace` first make the new node a standby, also with repair off. They swap the members only once each has saved that map, and take the standby back if the move is refused (`admin/moves.go`).
`replace --dead` needs no standby, since a member waits for the dead node until it has a map that names the new one.

Unlike repair, a move by hand does not wait for former members, or one lost node would forbid all moves. Each former member names its own heir, which names the next.

**Cost.** A move inspects the cluster twice, and only an authority node can begin one. Clients go on to one by themselves. The rule holds from cluster version 7.

**Test.** test/cases/disks/move-by-hand-is-forgotten.py.
