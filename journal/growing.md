# Growing a service without moving anything

**Problem.** A service's partitions were fixed when it was added. One partition's leader has one goroutine, so a service that got busier
than was planned could only be replaced by another service. With one partition, the `grow` workload had that goroutine 97 to 100% busy.

## Options

| option | verdict |
|---|---|
| Split a partition's slots, as range-sharded databases do | Rows, the index of keys, fences, open permits, feed positions and the service's own state would all have to move, and a revoke under way would need both halves' leaves. An atomic service's keys do not say which root they belong to, so its state cannot be split at all |
| A whole new set of N partitions for new roots, while the old set drains | Nothing moves. But the old partitions never go away, so growing 1, 2, 4, 8 leaves 15 groups with 8 in use |
| Keep the old partitions in the new set, with narrower slots | A partition would own a different range in each layout. Its view, and the range in its leaves, would depend on which map it had seen. From 3 to 4, the middle one contains no new range |
| **Each added partition has every slot, and the shard draws one partition for each new root** | chosen. N means N groups, no group's range ever changes, and a layout is just a group's id |

Only the last was built; the others were weighed on paper. Against the second, it has one cost: a saturated old partition still gets
1/N of the new roots. Drawing by live roots in place of a hash would avoid that. But a count of roots is not load, and a burst of
creations would all see the same counts.

Since a layout is a group's id, the shard needs no new routes, and nothing that follows a carrier consults a map. A node whose map lacks the
group can only say `UNAVAILABLE`. One number for the whole cluster would have been shorter in tokens, but a node with an old map would then
have had to refuse the tokens of services that had not grown.

## What older programs see

Both earlier releases parse tokens, permits and the map strictly, so the layout had to go where they do not look.

| | where | |
|---|---|---|
| token | after the service's MAC, which covers it | they pass it on as a part of the MAC |
| permit | the high bits of the attempt's number | I first put it after the service's name, having read that the Go client ignores that field. The last release's command line routes by it, and could not settle. Running that program showed it |
| map | a list of its own in `GetMap` | their Go client refuses groups whose slots overlap. It sends to layout 0's nodes, which pass the call on |
| certificate | `layouts`, bound into the manifest's digest | **their verifiers refuse it** |

The last is deliberate. A partition signs an empty leaf for any fence that it is sent. If the digest did not name the layout, the authority
could swap in the empty leaf of a partition that the carrier never reached, and hide its effects. A certificate that involves no added
partition is unchanged.

## Starting a group on running nodes

Until now only an offline `bootstrap` started a group, because empty disks may be lost ones. The way out is that a group's first state is a
valid *old* disk for each of its founders, and the [restart rule](restart-rule.md) already copes with old disks. So a founder may create it
whenever the map says so. What that gives up is the refusal to start when *every* disk is empty. So the map names founders only until a shard
has heard from the new leader, and no root goes there before. `model/grow.pml` has a counterexample for either half alone.

Shards also pass over an added partition that has not asked for a lease lately. So a partition that is down gets no new roots, and growing needs no second command.

## What the checks found

The model has 274,830 states, and a counterexample for each of its 8 mutants. The simulator's first seeds with growth failed: a partition ends a
permit whose declared time has passed with an operation of its own, which named no layout, so it refused itself and the revoke never ended.
After that fix, 2,600 seeds passed, and each of 7 new mutants was caught.

## Measured

The goal was that new roots carry three times what one partition did. `workloads/grow.json` grows one atomic service from one partition
to four at 15 s, and replaces all 2,000 roots at 20 s. The rates are the means of seconds 5 to 15, and 28 to 38. These are single runs, with the drill and
three nodes of the service on one machine that other work shared, and before leaders decided atomic effects alone.

| load | cores | one partition | four | ratio | failed | growing took |
|---|--:|--:|--:|--:|--:|--:|
| 50,000 a second | 22 | 50,000 | 50,000 | | 0 of 2.0 million | 0.7 s |
| 4,000 in flight | 22 | 162,000 | 305,000 | 1.9 | 0 of 9.6 million | 0.3 s |
| 16,000 in flight | 18 | 183,000 | 379,000 | 2.1 | 2,685 of 12.3 million, all `OVERLOADED` | 0.1 s |

**The goal is missed on one machine.** I first blamed the number in flight, and four times as many gained little. An effect costs 24 µs in the nodes and
8 in the drill, so three times 183,000 needs 17.6 of the 18 cores. Each of the four leaders was 86 to 89% busy or more at about half the rate that one had reached
alone, so they slow each other down; I did not measure through what. `bench/grow/run.sh` grows onto nodes with cores of their own, as new machines
would be. It has not had a timed run.

## What growth cannot do

- **Split one root.** All effects of a root's id at one service meet in one partition, for good, since that is where its keys and its state are.
  A hot root that lives long stays hot, and reauthorizing does not move it. Only a new id does. Spreading its *carriers* would work for external
  services, with a layout in each manifest entry, but twins in different partitions could no longer be kept apart.
- **Relieve a partition at once.** Load moves only as fast as roots are replaced.
- **Shrink.** An id keeps its layout after its last epoch, so a partition is never known to be finished.
- **Grow a service whose roots share state.** The cluster cannot see that, so a service with one partition has to say that they do not.

## What growing the shards would take

The trick does not carry over. A call to a sink has a token, which can name a layout. `CreateRoot`, `Revoke` and `GetCertificate` have only an id, and
must find *the* shard for it: if two could each believe that an id is new, it would get two first epochs, and a revoke would miss one. There are two ways.

1. **A directory.** The shard of an id's slot keeps a pointer to the shard that has the root. It needs no moves, but that shard still commits an entry
   for each new root, and each revoke gets one more hop. Spawns, which are most of the load, could go straight there by the token.
   Partitions would have to keep their views by shard, where they now go by a root's slot.
2. **A real split** of a range of slots, in one entry of the parent. Keys start with the slot, so the stores divide cleanly. But each partition's feed must be
   drained or divided at that entry, every partition must watch the new shard before it may trust a view of those slots, and pins, revokes under way,
   releases and the archive's objects must follow. Raft's state for the child is where other systems have had their bugs.

The first is smaller, and I would build it first. Until then, a cluster should start with the shards that it will need.
