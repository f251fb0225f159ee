# The authority is split into parts that name what they need

## The problem

Cheaper spawns, stopping one carrier, and manifests that leave memory all change how a shard keeps manifests. But the shard was one package.
Its machine had 124 methods in 31 files, and nine jobs of its leader embedded one struct with the machine, the batcher and the archivist in it. Any job could reach anything, so only a search showed what a change would touch.

## What moved

| package | lines | it sees the rest through |
|---|---|---|
| `core/manifest` | 724 | a root's record, and a reader of the store |
| `core/shardarchive` | 938 | `Tables`, `Shard` for what every replica applies, and `Leader` for what the leader does |
| `core/revisions` | 100 | nothing. Both the shard and its archivist read revisions, so they needed a place below both |
| `server/spawnapi` | 599 | a configuration of six fields |

Each job of the leader now has a struct of the tables that it reads, an interface with the questions that it asks of the machine, and an interface for proposing.
A listing of every selector that each job reached through the embedded struct gave those interfaces, so they have nothing spare but for the three shared ways to find a record.

## Options

| option | why not |
|---|---|
| A package for each job | They share the records, the results and the revoke's states, which would all have to be exported |
| One read-only interface for all jobs | It would have some 40 methods, and say no more than the embedded struct did |
| Move the restore to `shardarchive` too | It builds a whole machine, so the interface would have been the machine |
| **Packages for the parts with state of their own, and small interfaces for the jobs** | Chosen |

## Cost

A spawn makes a few calls through an interface. `BenchmarkSpawn` has 6 allocations and 1,080 bytes for each spawn, before and after. Its times were 2.56 and 2.62 µs, in one run each on a crowded machine, which shows no difference.

## A second reading

It took the lines that each move removed and added, dropped those that differ only in a receiver or a package, and read the rest. None changes behaviour.
It also read the deletion of the code for versions 3 and 4. Each deleted branch ran in a leader, an API or a restore, at the cluster's present version. None ran in `Apply`.

## What is left

The machine itself is no smaller, since rebinds gained steps at the same time: it has 126 methods. The reporter still embeds the revoker, and reads ten tables.
The Authority API's server has lost only its spawns.
