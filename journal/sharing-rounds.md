# Frequent fences share the effects' rounds, and nodes share the machine

## The problem

With the partitions' goroutines relieved, wide draw 9002 still failed 17% of its effects in a 36 s cut, and took 146 µs of CPU for each. It has 14 services, 11 of them
external, and 295 revokes a second. No goroutine was slow for a reason of its own: the machine was full.

A sampled profile of every process, kernel included, at under half of the draw's rate:

| part | share of the nodes' CPU |
|---|--:|
| work for each effect: the front, the guard, deciding, applying, checkpoints, the collector | a third |
| work for each message or round: sockets, the log's syncs, Raft, waking threads, signing leaves | two thirds |

Each revoke gave each partition a round of its own, sent to both followers at once. That is 4,100 rounds a second, beside about 2,800 for all the effects.

## Options

| option | why not |
|---|---|
| One round in flight for each group | It adapts by itself, but in the storm a fence would often wait out a round, and the slowest of twelve nearly always would |
| A pause between rounds that follows the commit's latency | A disk with slow syncs would then slow fences twice over |
| Shards gather their fences | Four shards each see a quarter of the rate, so a short wait gathers little |
| **Above 125 deliveries a second, each waits up to 4 ms for the next entry of effects** | chosen. The storm stays below that rate, and effects wait for nothing |

Only the last was built. On the same cut at 70,000 effects a second, on a busy machine, single runs took 159 µs an effect before and 128 after.
That also includes cheaper permits: a settlement and a permit's check no longer look their root up. A fence that follows the effects in their round also overtakes none.

## Threads and the collector

Go's collector works on every idle thread. With 39 nodes that each had 32, any one collection could take the whole machine. A node now counts the nodes on its host in the map,
and takes eight times its even share of the cores, at least 6 threads, and twice that for the authority. A fixed cap of 2 [once starved a group](runtime-settings.md).

A leader allocates several times its live heap each second. After each collection a node now sets `GOGC` so that the next is about 2 s away, within 512 MiB.
The spike did that from a timer. Doing it from the collection wakes no idle node.

Both together, alternately on the cut of 9002, on a machine that ran nothing else (8096eaf against ea27332):

| pair | confirmed a second: before, after | CPU µs an effect | memory, GiB |
|---|---|---|---|
| first, with the host contended, and more so before | 74,000; 112,000 | 200; 144 | 12.3; 14.1 |
| second | 119,000; 125,000 | 150; 146 | 13.3; 14.9 |
| third | 129,000; 129,000 | 148; 144 | 13.5; 14.8 |

So the gain on a quiet host is about 3% of the CPU, for 1.4 GiB. We had expected more. The spikes' case for it is the leader's pauses, which fell from 3 ms a second to 0.5, and we did not measure those again.
A fixed floor for the heap lost in the spikes, and was not tried again. Nor did [huge pages](deciding-ahead.md#what-is-left) or [other priorities for threads](machines-version-3.md#what-did-not-help) win when we repeated them.

## What is left

A later profile of the same cut, at 92,000 effects a second, found no large part left. The leader of a quiet service takes a third of a core and each follower 8%,
nearly all of it in wake-ups for a few thousand messages a second. Thirteen such services cost several times as much as the busy one.
On ext4 without a journal, each sync also writes the file's inode. That is 1% of the CPU, and we know of no portable way to avoid it.
