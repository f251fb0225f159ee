# Young rows: most checkpoints only copy

## The problem

A fleet has tens of thousands of roots at twelve services. Between two checkpoints a root has about one row at a partition, so filing by root cost one Pebble key and one change of the directory for each row.
Replays, leaves and packs then read those scattered keys back, and the mover listed every root again and again.

## The options

| | a checkpoint | a start | the largest filing |
|---|---|---|---|
| file at every checkpoint | a key for each root | reads the directory | one checkpoint's rows |
| the prototype: copy flat, and file at half of `ledgerMemoryMiB` or after 64 checkpoints | a key for each 32 KiB | up to 2 GiB a node | up to all partitions of a log at once, since their counts run together |
| file one generation over several checkpoints | the same | must resume a half-filed generation | as small as we like |
| **copy flat, and let partitions file in turn** | the same | up to 1 GiB a node | usually one partition's 17 checkpoints, and at most its budget and one checkpoint's rows |

The prototype took the sinks from 101 and 103 µs an effect to 86 and 95, over 50 s at 37,500 effects a second. We had guessed at a gain of 20 µs, and storage's parts gained 5 to 11.
We did not build the third option. Heads, the directory and the last sequence must change together, so only the chunks could have gone early, and turns bound the step without a new state on disk.

A period counted in checkpoints follows each partition's own rate, and needs no budget shared between groups. It is prime, because the ids of a log's partitions are evenly spaced.
`BenchmarkFilingPeriods` in `internal/core/ledger` chose it. It gives one replica 8,000 rows of 13,000 roots in each checkpoint, over whole periods, with Pebble's flushes.

| checkpoints from one filing to the next | 1 | 4 | 17 | 34 |
|---|---|---|---|---|
| CPU, µs a row, in three runs | 5.6, 5.6, 6.1 | 3.5, 4.2, 4.2 | 3.0, 2.6, 3.0 | 2.7, 2.7, 2.6 |

## A full budget

`BenchmarkFullBudget` fills the largest budget, 64 MiB, with 525,000 rows of 40,000 roots. These are three runs.

| | ms |
|---|---|
| the longest copying checkpoint: on the group's goroutine; in the background | 2.4, 0.7, 1.7; 17, 11, 11 |
| the filing: on the group's goroutine; in the background | 0.08, 0.07, 0.06; 337, 351, 367 |
| a new leader's first lookup | 0.02, 0.01, 0.01 |
| a start | 216, 237, 227 |

A node has at most sixteen such budgets, so its start takes at most about 3.6 s more of processor time. We extrapolated that figure. Followers index their young rows, so a failover has nothing to build.

## In the drill

`rootfence drill experiments/young-sinks/workloads/quarter.json` ran for 50 s at 37,500 effects a second, on ten cores of a crowded machine. Figures are the three sinks' profiles in µs an effect, and the generator was late in every run.

| | before | with young rows |
|---|---|---|
| checkpoints, Pebble's flushes and compactions, leaves, searches and the mover | 6.2, 6.9 | 3.5, 3.6 |
| all of the sinks | 57.4, 75.2 | 69.5, 60.1 |
| the generator's lateness at p99, ms | 4,530; 23 | 12; 165 |
| the cluster's memory, GiB | 5.3, 5.2 | 5.7, 5.9 |

The totals prove nothing, since a run that falls behind makes larger batches and costs less. The first row flatters young rows a little, because most partitions had not yet reached their turn to file.
The benchmark above covers whole periods. No run had a violation or a failed effect.

In `restart.json`, a sink was killed after 46 s and 1.7 million rows. The longest outage was 74 ms, and no effect failed. Its three logs had their leaders 1.2 to 1.5 s after it began to serve again. That was one run.

## The traps

- **An older program would ignore the copies, and lose their rows.** So none is written below version 8, and a store that has any has ledger format 3, which 0.7.0 refuses.
- **A full sweep lists roots by their filed heads.** The prototype filed while a sweep was due, but a new signing key could find a young checkpoint already in the store, and declare the archive whole without those rows.
  The sweep now also waits until the stored checkpoint has no young row.
- **An idle group never checkpoints again,** so rows that had left for the archive could stay for ever. A quiet partition therefore files. If the very last checkpoint was a busy one, they stay until the next entry.
  When a whole log falls quiet, its partitions file together. That is the largest step, and comes when there is time for it.
- **A filing needs disk before the copies are gone,** so young rows count in the node's reserve.
- **A start may file before it has applied an entry,** so it sets `RowsMove` itself.
- **The index's secret came from the signing key until the first filing.** A copying checkpoint now stores it too.
- **A start needs the copies, so their decay costs the replica,** as the log's does. If all three replicas have a damaged copy, the group stops, where three damaged chunks would not stop it.
  `three-decays-stop-group.py` showed us this, because its one root's large results stayed young. Copying those spared no key and wrote each byte twice, so a ledger whose average root fills a chunk now files.
  That case passes unchanged, but a wide partition still had the risk for the rows of its last 17 checkpoints.

## A second reader's tests

**The decay is reproduced.** [Parity](parity-beside-blob-files.md) has since ended it. `three-decayed-young-rows-stop-group.py` changes one byte of a different recent row in each store, among about 200 roots.
0.7.0 then went on serving, and this release set all three stores aside. With one sound replica it healed. No row was lost once the damage was undone.
Restarting only one node did the same, since each leader met its own damage while it sent the snapshot. 0.7.0 survived that too.

| remedy | why it was not built |
|---|---|
| file at a clean stop | It does nothing for a crash, and a node has no last checkpoint to hang it on |
| write each copy twice | One failed read condemns the whole store today, and the copies' bytes double |
| fetch one copy from a peer | Replicas checkpoint at different entries, so their copies differ. Rows by sequence would do, with a new exchange between replicas |
| start without the damaged rows | Their keys could act again |

**Nothing else broke.** At low rates a partition is quiet and files, so these runs used builds with checkpoints every 0.4 or 1.5 s, which nearly always left rows young and logged each copy and each load.

| run | had | result |
|---|---|---|
| a drill with rebinds, stops, evictions, kills of one and of all nodes, a wiped node and a restore | 499 copying checkpoints, 415 of them with erased roots | no violation in 85,609 rows |
| a drill that rose from 0.7.0 with slow permits open, and had nine suspensions | 432 copying checkpoints | no violation in 84,812 rows |
| a drill with moves from 129 rows, 12,288 sealed carriers, a filing every 2 s, and ten faults, of which five were losses of power | 61 loads of young rows, 58 of them with moves | no violation in 89,384 rows |
| a drill with the race detector, a proxy, lost replies, a kill and a wipe | 2,418 copying checkpoints | no race, and no violation in 9,273 rows |
| a signing key's rotation under load, every key replayed with each sink down, and a restore that distrusted the services' old keys | 19 loads | all 1,276 rows were equal |
| a sink killed and started with 100 MiB, 2 MiB and 4 KiB free | 2,510 young rows | It refused new effects, and at 4 KiB exited with a clear error. With space again, 2,100 replays got their first receipts |

We compared replicas only through their answers, and did not aim a kill at the moment of a filing.
