# A start takes seconds, whatever the rate was

## The problem

After a run at full throughput, a restart of every node took 26 to 33 s ([the profile](throughput.md#what-the-rate-cost-at-a-restart)). The goal is 5.
Three things grew without a bound, and each showed only when the one before it was gone.

The test is `workloads/throughput.json` with 30 carriers a root, `--colocate --in-flight 40000`, and a `kill` of every process under load.
The figure is the longest time for which a partition was silent. Unless it says otherwise these are single runs on a shared 32-core machine, at a load average of 60 to 80.

## 1. The log

A group checkpointed by its own bytes or after 30 s, so a quiet one kept 30 s of everybody's log: 4.9 GB on each node.
The log's writer now asks a group to checkpoint when 24 segments follow its oldest unsaved entry. At the kill each log had 450 to 490 MB, which took about 1.4 s to read.

Skipping the parts of the log that checkpoints cover was not built. Groups share each batch, so little of a log this short could be skipped.

**We expected most of the fault to go with that. The silence was still 12 s**, and then the cluster carried a few thousand effects a second until the run ended.

## 2. Opening each root

Replay meets about 30,000 roots in each partition. For each it read the head, scanned the tail's rows to hash them again, looked for a fence and read the service's state.
The tail lies in every table that a recent checkpoint wrote.

| option | why or why not |
|---|---|
| Read further ahead, in parallel | 36 replicas replay on 32 cores, so there is no core to spare |
| Keep the tail's fingerprints in the head | Up to 2 kB rewritten for each root at every checkpoint |
| A second key for each chunk, with its fingerprints | Twice the keys, and still a scan for each root |
| **A directory of the roots in memory, in 64 buckets** | One record of changes for each bucket and checkpoint: about 20 bytes a root and 4 a row |

Only the last was built. A start reads the directory in 0.3 to 0.6 s for 40,000 roots, and the service's state in one more scan. Filters in the store answer the look for a fence.
**The silence fell to 1.7 s.** The directory is a copy: a root that it lacks is opened as before, so the first release's stores need no migration.

On a quiet 32-core machine, which carried more before the kill, c6826ac ran alternately with the same commit without these changes. The kill came 14 s into 21.

| | silent for, s | failed effects |
|---|--:|--:|
| without | the remaining 7, in all three runs | 120,000; 120,014; 116,689 |
| with | 2.68, 2.77, 2.94 | 22,291; 23,514; 10,580 |

## 3. The filters of a long history

A short run hides this one. `go run ./experiments/duplicateindex -effects 64000000 -key 16` reopens one partition's store, with the page cache emptied, and applies 200,000 effects, which is about one replay.
Filters were never stored, "since building one costs about as much as reading it would". That is so for one page, and wrong for 125,000.

| rows | filters | CPU µs an effect after the start | the 200,000 | CPU µs before it | disk B a row |
|--:|---|--:|--:|--:|--:|
| 64M | built from each page, several at a time | 37.5 | 8.0 s | 3.20 | 69.6 |
| 64M | **stored, 16 pages to a record** | 5.2 | 0.6 s | 3.23 | 72.9 |
| 96M | built from each page, one at a time | 62.5 | 14.5 s | 10.1 | 76.5 |
| 96M | stored | 52.0 | 9.8 s | 14.1 | 77.8 |

The runs of 64M were side by side. Those of 96M were not, and their CPU before the start covers the last 48M and 24M rows.

## What is missed

`power-loss.json`, in the build with faults, passed its limits with no violation, but a partition was silent for 7.2 s. The processes were down for 2.7 s of that, and the machine's load average reached 220.

**96 million rows of live roots do not fit the default 256 MiB**, and a start then takes about 10 s. Roots leave memory and come back at about 400 µs each, before a start as well as after.
The storm's busiest partition gets there in about half an hour if no root ever ends. The second run of 96M also showed that the directory read such a root's tail a second time, which is fixed and was not timed again.

Runs that the first release wrote have no stored filters until they are merged. A start reads about 500 MB of log, which is 2 s on a disk of 250 MiB/s; no such disk was tried.
