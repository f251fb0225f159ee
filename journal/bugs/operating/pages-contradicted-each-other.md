# Pages of 0.6.0 contradicted each other or the code

Status: fixed.

**Found by** the reader who listed the promises. These disagreements needed no change of the code. Those that did have entries of their own.

| a page said | what is true |
|---|---|
| A certificate takes 200 bytes for each carrier | That was the second format. The third takes a quarter of it |
| A certificate has every carrier | A sealed carrier is in its seal's certificate |
| A restored cluster lacks the audit events about its setup | It has all that had reached the archive |
| A spawn creates all of its carriers or none | It gives all of the tokens or none, and may leave entries in a manifest |
| pgguard needs a person only after a failover, and no stopped process holds up a revoke | A restart can need one too, and a process behind PgBouncer can hold one up |
| A root's token only spawns, two streams need gRPC, the ledger has three outcomes, and no role is an edge's | The API's comments were out of date |
| Versions 3 and 4 upgrade one node at a time | They did so only to the releases of their own time |

**Cause.** Each fact stood on several pages, and a change rewrote one of them.

**Test.** None, since only words changed. The sizes were measured again.
