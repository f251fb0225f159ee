# A version in each group's log

**Problem.** Replicas replay their logs at every start, so a changed rule makes a restarted replica compute another state than it had
acknowledged. The first release had no version, and it confirmed a feed item of any kind that it did not know.

| option | why not |
|---|---|
| a format byte in each machine's entries | each of three machines would need its own rule for when every replica can read it |
| read the cluster's version while applying | replicas learn the map at different places in their logs |
| **an entry in the group's own log, below the machines** | chosen: one rule, and checkpoints and snapshots carry it |

These were weighed on paper. Only the last was built.

**One version for a Role's life.** If the version could rise under a running leader, it might decide by the old rules and have the entry applied by the
new. So the leader hands over to itself: it ends the Role, commits the version, and starts another. The price is one handover for each group and upgrade.

**The first release is no peer.** A mixed cluster would have needed every new rule behind a check, and that release ignores unknown fields, so a
mistake would be silent. The ALPN name changed. The old name is still agreed, only to learn which node needs upgrading. To keep the old program off
new data, the log's record format went from 1 to 2 with the same fields, since that is a number it checks before it opens any store. Both were tried by hand with the
real old program. That showed `status` saying "version 0" when an old node answered it.

**Unknown fields.** Entries and requests are decoded with unknown fields dropped, and the size is compared with the input's. An effect is opaque bytes inside
one field, so the cost is for each batch. Replies stay lenient: otherwise a node that is too old could not read the map that tells it so.

**The test's data.** The generator runs the old program, and records its answers as plain JSON, so that they do not change with this tree's types.
Its first record was wrong: it saved an issuer's audit events, and then made one more root with that key. The old ports are in the replicated map,
which is why the test uses `movedPeers` and `SetAddress`.

**What else failed.** The extra entry moved the simulator's timing, and the torn-tail test failed at every byte. The product was right: the first call after the
restart got `OUTCOME_UNKNOWN`. The test's loop took that for an answer, because the effect already had a receipt. It now asks until it has a new one.
