# One leader for all shards is cheaper, and is not kept

## The problem

Four shards on three nodes have three leading nodes. Each has rounds of its own, so every node syncs and answers for all three, and each caller splits its batch in three. After [packed spawns](packed-spawns.md), that is much of the authority's CPU.

## What it gains

[The patch](../experiments/authority/one-leader.patch) lets one node lead every shard of a trio, and gives that node the authority's whole share of a machine's threads. The runs had ten cores of an overloaded machine, and no violation.

| | leaders spread | one leader |
|---|---|---|
| `experiments/authority/spawns.json`: the authority's µs a spawn | 82.4, 81.2, 82.0 | 66.6, 71.4, 63.6 |
| the same in the prototype | 74, 72 | 54, 57 |
| `experiments/authority/mass-revoke.json`: the last of 9,000 certificates, s | 3.70, 2.62 | 2.99, 3.18 |

The last run with one leader carried 4% fewer spawns than the others. A single shard gained no more than four under one leader.

## Why it is not kept

**It stalled spawns after a mass revoke.** The prototypes revoked 15,000 roots, and replaced each with 300 carriers. Each row is one run on 16 to 32 cores.

| build | seconds from the end of traffic to the audit |
|---|--:|
| 0.7.0's nodes | 17 |
| the prototypes, with leaders spread | 12 |
| with one leader | over 66 |
| with one leader, and the client's sweep mended | 27 |

A client has one link to each node, so all its spawns then share one. The link's reader waited for the link's mutex, behind the sweep of open calls, and about 1,000 spawns a second finished while the authority idled.
Part of that was an older bug: a new call cancelled the sweep's rest, so long sweeps ran back to back. That is fixed. The remaining 27 s against 12 needs a link for each shard, which is untried, and would give back the part of the gain that comes from callers' batches.

**It concentrates the work and the failure.** One node would hold every leader's memory and sign all of a mass revoke's certificates, while two machines idle. Its loss would stop every revoke until the elections, where it now stops a quarter or a half.
The gain is about half a core, since it belongs to rounds and should not grow with the rate.

## Two more that lost

Both are prototypes, measured in light runs that switched them on and off in turn.

| change | a certificate's median, ms | patch |
|---|---|---|
| Worker threads drop the node's timer slack | -0.34, +0.02, -0.01 | [timer-slack](../experiments/authority/timer-slack.patch) |
| A certificate is signed while its evidence commits | 0.00, -0.24 | [early-signing](../experiments/authority/early-signing.patch) |

The guess that the timer slack made hops slow was wrong.
