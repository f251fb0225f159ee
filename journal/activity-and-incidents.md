# Seeing a root at work, and finding a revoke again

**Problem.** Tried as an operator would, a busy agent looked like an idle one, and a second operator was told "Nothing to revoke",
and not by whom or why. Neither fix should add to the cost of an effect or of a cut.

## A live root's latest effects

Counts were there already: a partition sums them for its leaves. The latest rows were not, since the ledger can only be scanned forwards.

| option | cost |
|---|---|
| keep each carrier's last rows in memory | on every effect, for a page that is rarely open. Empty after a failover |
| scan the root's rows from the start | grows with its history, at each refresh |
| **scan windows of sequences, newest first** | nothing until it is asked for, and then off the group's goroutine |

Only the last was built. It finds the root's last row by bisection, doubles its window while rows are sparse, and stops at about 5,000 rows.
So a quiet carrier beside a busy one has its counts, and may show no last call. Asking for that carrier alone looks ten times as far.

A call's status is its outcome. The HTTP status is inside the stored answer, which may hold secrets, and which no operator's call reads.

## Incidents

An incident could be an object that a revoke creates. But one `rootfence revoke` is many calls to several shards, a rerun or a second call from a
program would make another, and past revokes would have none. So it is derived: the cuts of one key with one reason, and no pause of over
an hour. The audit log has exactly those facts. The price is that two unrelated revokes with one key, one reason and one hour are one incident.

Reading the events for each list would read all history. Each block of 1,000 events therefore has one record of its runs of cuts, written
when the block is full. It follows from the events, so no entry changed, and a cluster's older revokes appear after an upgrade.

**What I got wrong.** The first version wrote that record at every checkpoint, and read an incident's roots from the events. The archive broke
both: it mirrors the table, and replicas checkpoint at different moments; and it takes old events away. The last block's record now has a key that
is not mirrored, and roots are read from the archived block.

## A bundle in the console

Building the zip in the browser would have repeated the file names and the rows' format in JavaScript, and twice more for the SDKs. A node
builds it with the command's own writer, in memory, one at a time and up to 32 MiB. Larger ones need the command, which streams.
