# Services share logs

## The problem

Each service had three Raft groups of its own, even on a shared sink. With 12 services a revoke committed 12 fences in 12 logs, each round woke
up to 36 actors on a node, and every group sent heartbeats and renewed its view while it had nothing to do. Each group also had a store, so
500 services on three machines needed 72,192 open files a node, and 100 idle services took 0.7 cores.

## The design

The partitions that have the same slots and members are *tenants* of one log. The map says so with one field, `log`, and a partition keeps its id, name,
feed, ledger, signing key and folder in the archive. So tokens, certificates, clients, shards and restores did not change. A log's Machine holds
one unchanged Machine for each tenant, and its Role steps only the tenants to which something has happened.

| option | verdict |
|---|---|
| One state machine for all services, with one fence record for a root | It would save 11 of 12 fence records, and leaves are still signed for each service. It changes every stored format and the certificate. Not built |
| Find the logs by comparing members, as a first prototype did | A move of one partition would change which log it is in. The map must say it |
| One store for each tenant, under one log | A checkpoint and a snapshot would span stores, and the open files would stay |
| The tenant before the key's first byte | The store keeps rows out of compactions, and builds filters, by that byte. So the tenant comes second |
| One job for all tenants' atomic effects, and a wait of 300 µs for it, as in the prototype | One slow handler would hold up every service. Each tenant's job runs by itself |
| Merge the logs of an existing cluster | It needs a transaction across logs. They stay as they are. A restore from the archive gives shared logs |

A service with code of its own never shares a log, since a job that hangs holds up its log's checkpoints. A partition that `service grow` adds has a log
of its own, since it is added to get more turns.

## What had to be new

- **Suspicion.** After all members restart, the archive must show that their disks are current. An idle tenant has lost nothing even on an old disk, and in the
  prototype it would have cleared the whole log. Now every tenant must. The mutant `one-tenant-clears-the-log` pays twice for one key.
- **A window for effects.** Each tenant could have three full entries under way, so twelve flooded ones would put 74,000 operations ahead of a fence. Now entries shrink
  as the log's window fills. One flooded tenant gets what it got before, twelve get under twice that, and a quiet one always has room. Holding whole tenants back
  was rejected: a tenant with no step neither sheds late work nor renews its view.
- **A window for feeds.** About 3,072 items are under way in a log, whatever the number of tenants and shards. Deliveries wait before they are taken, and not after they
  are proposed, since a leader decides ahead of its log and its proposals must keep their order.
- **Renewals.** One question to each shard serves all of a log's tenants. An idle tenant could have stopped renewing instead, and its next effect would then have waited
  for the authority, or failed while that was out of reach.

A revoke still sends one frame to each tenant. The frames share a write, and the fences that arrive in one turn share an entry.

## Adding and removing a service

The keys go to the nodes first, and the map changes only when every member reports the service. In the other order, a member without the keys could not apply the new tenant's
entries, and would fall behind for all services. A member whose map is merely late does wait like that, until the map arrives. An entry that described the new tenant would spare it that wait,
but the tenants would then be listed in two places that a rollback could set apart.

A log of 0.5.0 could have taken tenants too, with its first tenant's keys left as they are. Its entries would then have had two forms. Founding three new logs beside it
uses what `service grow` already had, and every later service joins those.

A removal only marks the service in the map. Its partitions stay as idle tenants. So a root that slips in between the check and the mark is still fenced and certified, and
no shard needs an entry. Deleting the partitions would need that entry, and a new home for the ledger.

## What a second reading found

| found on real processes | change |
|---|---|
| **One key was committed twice, although the archive had the first effect.** All sinks got disks from just before `service add --shared`, and started while the authority was paused. Their maps lacked the service, and its idle neighbors had lost no batch, so the log was cleared. The tenant then joined it empty, and took a retry before its first upload stopped the nodes. Two of two runs showed it. Three runs through an edge had not, since that road is slower | An added tenant with no row and no stream asks the store before it serves (`census.newcomer`). That goes by its state, so it holds under any leader. Passing the suspicion on within one leadership would not. Clearing a log only under a fresh map would miss a node whose files went back too. The price is that a service which is added while the store is down waits for it, and no vouch ends that |
| For up to 2 s after the addition, an edge answered 404 for the proxy, which an agent would take for its upstream's answer | An edge asks for a newer map before it gives up on a request with a token |
| After the removal, an edge told callers to try again for ever | It says that the service was removed |
| `service set` refused a proxy with no port, so a wrong credential file could not be corrected | `cluster.json` marks such a proxy `onlyAtEdges` |
| A cluster with no edge, as after an upgrade, got a proxy that nothing served | The command refuses before it writes anything |

These attempts found nothing:

- A sleeping tenant refused all six first effects 3.1 s after the authority was paused. A paused sink committed none of those that were queued at it across an acknowledged revoke.
- One cluster under load gained seven services, one during a replica's move and one in the middle of a rotation. It also grew, rotated two kinds of key, lost a disk, replaced a node and had all its sinks killed.
  Its 438 roots' ledgers had each of 25,316 confirmed effects once, and nothing committed after an acknowledgement.
- An addition went on after an interruption, with one sink wiped and another added meanwhile.
- A proxy with no port masked a former secret and followed observe mode, and its resolver ended the permit of a killed edge.
- A cluster of 0.5.0 refused both commands while its authority was still old. Afterwards it added services, lost a disk, and was restored with their ledgers.

## Measurements

These are all the runs, on 8 cores of a shared machine with a shared disk, so the tails say little. The workload has 12 services, nine of them external, 2,000 roots
and 62 revokes a second, for 12 s. Times are in ms, and CPU is the nodes'.

| effects a second | logs | CPU, µs | certificate p99 | live p99 | busiest leader |
|--:|---|--:|--:|--:|--:|
| 10,000 | 36 | 395 | 56 | 48 | 6% |
| 10,000 | 3 | 368 | 20 | 16 | 18% |
| 10,000 | 3, with shared renewals and sleep | 335 | 36 | 27 | 19% |
| 50,000 | 36 | 100 | 54 | 61 | 11% |
| 50,000 | 3 | 86 | 50 | 83 | 36% |
| 50,000 | 6 | 89 | 48 | 57 | 26% |

The guess was that the cost at a low rate lay in the number of groups. It mostly does not. A node's groups already shared each message and sync, and a node with
little to do starts its next round sooner. The profile at 10,000 is flat: 25% system calls, 13% Go's scheduler, 9% applies and 5% the tenants' steps.

The prototype had made mass revokes stall live effects for longer. With the two windows that does not show. The windows were not measured apart from the sharing.

| at 20,000 live effects a second | logs | CPU, µs | acknowledged p99 | certificate p99 | live p99 |
|---|---|--:|--:|--:|--:|
| 6,000 roots revoked at once, two runs | 36 | 208, 213 | 474, 592 | 1,390, 1,910 | 151, 165 |
| | 3 | 186, 194 | 452, 330 | 1,370, 1,310 | 154, 88 |
| two atomic services get 250,000 more | 36 | 24 | 91 | 98 | 122 |
| | 3 | 18 | 26 | 30 | 24 |
| 1,000 services, ten of them external, 5 to 50 for each root | 3 | 175 | 49 | 62 | 72 |

| 1,000 idle services, six nodes | cores | open files of a sink | its goroutines | its memory, MB |
|---|--:|--:|--:|--:|
| no archive | 0.32 | 113 | 251 | 660 |
| an archive in a directory | 1.28 | 123 | 281 | 750 |

## Where an acknowledgement's time goes

On 32 quiet cores, a 30 s cut of the storm showed no gain: certificates had a p99 of 27, 21 and 20 ms at 50, 46 and 41 µs, where the whole storm had given 18 to 21 ms at about 47.
The suspicion was that a fence now waits behind longer turns. Timestamps on 8 cores, at 80,000 effects a second with two external services, do not show that. They are medians, in ms, and each row includes those above it.

| until | 36 logs | 3 logs | 6 logs |
|---|--:|--:|--:|
| the partition has taken the fence | 0.19 | 0.08 | 0.09 |
| it has committed the fence | 3.0 | 2.6 | 2.8 |
| it has replied, with its leaf | 4.0 | 3.6 | 4.0 |
| the shard has that reply, from when it sent the fence | 5.3 | 4.7 | 5.3 |
| the shard has answered, from when the cut arrived | 7.8 | 7.6 | 8.0 |
| the operator has the answer | 10.3 | 9.9 | 10.4 |

The leader was 27% busy there, and 38 to 50% on 32 cores, so the question is not closed. Two changes were tried at 50,000 a second, where the unchanged program gave 7.3 and 5.6 ms.
Signing each leaf on a goroutine of its own gave 6.3 and 6.6, and shortened that step by 0.2. Waking another runner after 100 µs, and not 500, gave 6.5 twice. Neither is outside the noise, and neither was kept.

## What is left

- With an archive, each idle partition still uploads an empty batch every 5 s, and answers each restore point. That is the miss in the last row. The empty batches
  date a restore that has no point, and reveal a rollback, so leaving them out needs a change to model/rollback.pml first.
- A shard looks at its link to every partition in each step, which was a tenth of its CPU with 1,000 services.
- A node's certificate names each of its services, so it has about 45 kB with 1,000 of them.
- A service with a resolver asks for due permits five times a second. None of the 1,000 had one.
- The tenants of a log share the store's filters for absent keys, which give up at four million keys of one kind. Twelve services reach that twelve times sooner, and a root's
  first effect then asks Pebble. Filters for each tenant would undo that.
