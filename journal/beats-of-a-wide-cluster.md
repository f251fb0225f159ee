# A loop's beat grows with its links

## The problem

Every edge sends to every leader. With twelve edges and twelve servers, a sink of release 0.7.0 got a message for every 1.7 calls.
The loops' beat of 4 ms bounds the messages of one link, but a cluster's messages still grow with edges times leaders, until each call is a message of its own.

## The options

| option | messages | what it costs |
|---|---|---|
| A relay in each zone gathers the edges' calls | edges plus leaders | A further hop for every call, a second copy of the bytes, and a new thing that fails |
| Callers go to the edge that serves their root's leaders | one link for each edge | A balancer cannot read a token, and a root's calls go to many partitions |
| Fewer nodes lead | edges times fewer leaders | It [concentrates the work and the failure](one-leader-for-all-shards.md) |
| **A loop keeps to about six writes in 4 ms** | about 1,500 a second for each loop | With 12 links a thin batch waits 2 ms longer on average, and with 24 links 6 ms |

Only the last was built. Its beat is 8 ms from seven links, and 16 ms from thirteen. Past 24 links the messages grow again, since a longer wait would cost more than it saves.
A batch of 16 calls has paid for its write, and keeps the short beat. A loop with at most 64 calls open waits for no beat, so a lone call is as quick as before.
Settlements never wait, because a revoke may be waiting for one. They are the proxied calls' only, and can still be a message each.

## What it gains

In a test that gives each link a call every millisecond, a loop with 12 or 24 links writes no more often than one with 6.
[On twelve servers](the-new-path-on-separate-machines.md#the-short-beat) it added 3.6 ms to a busy edge's calls. Both runs that were to measure its gain failed for other reasons. The second suggests a quarter fewer segments and a fifth less CPU at the nodes, and proves neither.
