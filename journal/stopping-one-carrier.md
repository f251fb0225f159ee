# Stopping and finishing one carrier

Stops, finishes and [sealing](sealing-finished-carriers.md) are built. This entry records what four Spin models say of them, and [how stops were built](#how-it-was-built).

## The problem

An operator could not stop one sub-agent without ending its whole root. And a carrier never leaves its root's manifest, so a long-lived root fills up.

## A stop is a fence with a set

A *stop* withdraws one root's authority from a carrier and its descendants. The shard lists them as it applies the entry, and sends the list in the fence. The partitions refuse those carriers, drain their permits and sign a leaf.
A root's revoke is the stop whose set is everyone.

**Verdict: safe under these rules.** [model/stop.pml](../model/stop.pml) has no violation in 6,880,145 states, and each of its 15 mutants has one.

- A racing spawn is in the list, or is refused. A stopped parent that spawns an old name does not get a rebound child's token.
- The fence goes to the partitions of the whole set, in the feed's order. It holds for that set under that root only, and erases no grant.
- A wider stop still waits for the carriers that an earlier stop has.
- A stopped carrier that no other root holds cannot be rebound. A shared one is released only once it has drained, and is never called rebound to a root that has stopped it.
  A later stop, or the root's revoke, [asks anew who holds it](an-answer-for-each-cut.md). That rule was missing at first.

**At first a child that moved with its parent was not stopped,** and the checkers had copied that rule. [Its entry](bugs/authority/stop-spares-moved-child.md) tells how a root now learns its carriers' ancestors.
[model/stopfamily.pml](../model/stopfamily.pml) states the promise for a family under three roots, with an archive and a caller that may die. It has no violation in 1,348,358 states, and each of its 7 mutants has one.

## Finished carriers are sealed by one stop

To finish a carrier only sets a bit. Later the shard *seals* many with one stop, and they leave memory and the limit.

**Verdict: safe under these rules.** [model/seal.pml](../model/seal.pml) has no violation in 130,880 states, and each of its 8 mutants has one.

- A seal takes only finished or stopped carriers, and leaves no descendant behind. A sealed parent cannot spawn.
- Carriers leave memory only once their seal has drained, and never after the root's cut.
- The shard keeps a sealed carrier's name, or a redelivered job would get a new carrier and pay twice. The partition keeps its fence, and looks at a key's past before it looks at that fence.

## What steps change

Both models are older than [steps](steps-move-with-their-parent.md), and have none. The first design listed the descendants that were *born* under the stop's root. **For steps that is wrong.**
A step has all its parent's roots. So it may be born under R and adopted by Q, or the reverse, and it would act on under the root that had acknowledged its parent's stop.

[model/stopstep.pml](../model/stopstep.pml) has no violation in 5,980 states with these rules, and each of its 4 mutants has one. `BORN_HERE_ONLY` is the first design.

- A stop also lists the steps that its root has adopted. An adoption already names its parent.
- A root neither bears nor adopts a step whose parent it has stopped. The root's own shard must check that, since the adoption may arrive after the stop.
- The step runs on under its parent's other roots.

The following is reasoned, and is in no model.

- To stop a step by itself, under one of two roots, would part it from its parent. The command stops it under all its roots.
- A finished step may still act, so it must still move with its parent. A sealed step has ended, and stays behind. Sealing would therefore give a long workflow a small rebind again.
- A seal takes only carriers that were never shared. The steps of a rebound workflow are shared, so they would never be sealed, and its manifest would still fill.
  Sealing needs a rule for shared carriers before it serves Temporal's workflows through a rebind.

## How it was built

A revoke passes through the revoker, links, evidence, signatures, amendments, webhooks, incidents, bundles, the archive and restores. All of them know it by a root's key. There were three ways to name a stop there.

| option | verdict |
|---|---|
| a number beside the root and epoch, or a high bit of the epoch | Any code that overlooks it, an old client too, takes the stop for the root's revoke. That is the one mistake that must not happen |
| a reserved syntax within the root's id | It changes how an id gives its slot, which every verifier computes |
| a record of its own among the roots, under a drawn id of the same shard | Chosen. Code that knows nothing of stops handles one correctly, or says that some other root has ended |

The price is a copy of the set's manifest entries, and that `reauthorize`, `suspend` and `rebind` must refuse such an id.

- **The named carrier stops under all its roots.** An operator who names a carrier does not mean "under this root only". Its home shard freezes its holders and passes the order on, so the stop goes on if the caller dies.
  Descendants stop only under the roots of the named one, since someone chose to rebind them.
- **A partition signs the set that it fenced,** from its own state. Otherwise the authority alone would vouch for who was stopped.
- **A stop needs room, and a root's revoke never does.** So a stop can be refused, but only under the birth root, before anything has changed.
- **Finishes are positions beside the manifest,** and a bit in no entry. Entries stay immutable, and a later seal can be a stop whose set is the finished carriers.

The simulator found two bugs. A root with a stop and an unknown outcome never came to rest in the archive's queue. And a rebind was answered while the grant of a step that had been handed over was still on its way
(seed 5000000109), which needs no stop in principle.

The independent check found a third. `archive check` forgot where a root's rows were once it had read them, so it called a sound archive damaged when a stop needed the same rows.

These numbers are from 8 cores of a shared machine. Eight callers took turns to revoke a root of 30 carriers, and to stop 30 of a root's 60, on three local processes with two shards and two services.

| until acknowledged, 1,000 of each, one run | median | p90 | p99 |
|---|---|---|---|
| a root | 4.8 ms | 8.5 ms | 53 ms |
| a stop | 5.0 ms | 8.4 ms | 32 ms |

The p99s rest on ten calls each, so they show only that a stop is not much slower. Each root had one row. A stop's leaf reads its root's rows up to the set's last, so a root with millions is slower, as measured below.
For roots without stops, the benchmarks of effects, leaves, spawns and mass revokes make as many allocations as before. Their times varied by a fifth from run to run, so a smaller change would not have shown.

## What a second reading found

Each trap above was traced through the code, and none was open. The bugs were in callers that knew only of roots.

**Temporal did not see stops.** The sweeper, and a workflow that is about to cancel a child, asked only whether the root was cut. So a stopped workflow slept on, and one that ended cancelled its rebound child.

| option | verdict |
|---|---|
| spawn a probe for each workflow after each stop | Each probe under a live parent takes a place in the manifest for good |
| read the manifest in each sweep | It is up to 10,000 entries for each root every 2 s, also where nothing was ever stopped |
| have `GetRoot` list the stopped carriers | Chosen. A sweep still asks once for each root, and the list is usually empty |

**A stop and its root have rows in common,** and so do two nested stops. One incident can hold them all. `ledger export` then repeated rows, so `verify` rejected a true export, and `permit amend` listed an effect twice.
Both now pass over a stop that another member covers. `root reauthorize` failed on such an incident's stops, and `permit list --root` showed nothing for the id of a stop that was waiting for a permit.

These found nothing:

- stops at a node's proxy, an embedded one and an edge's, with a sibling's call under way, and with the edge paused;
- stops at the MCP gateway, in a PostgreSQL transaction and among River's jobs;
- a crash of every node during a stop, followed by an amendment, with both webhooks;
- a restore with stops that were final, pending and shared, under live and cut roots;
- an upgrade from 0.5.0, which refused stops and finishes at each step, and then stopped a carrier whose rows were older.

One limit was confirmed. A stopped carrier's helper process at a stdio server runs, and its stop stays pending, until a sibling's task there has ended. To kill the server sooner would lose that task's outcome.

Under a root with 2,000,000 rows, three stops of carriers whose rows came last were acknowledged in 8, 10 and 14 ms, and certified in 315, 284 and 234 ms. With its one row first, a carrier was certified in 10 ms.
The export of a late stop's one row took 1.4 s. This was one run on a crowded machine, with no cores set aside.

## What the models leave out

They have no change of leader, amendments or restore. The models of steps and of a family have no releases, and only the latter has an archive and a third root.
