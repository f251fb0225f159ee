# Where the storm's time goes

The first version that ran the storm from start to finish with no violation is called `first-end-to-end`. It is commit
8b56d60958db8b0880df5d1931c67611993ef7a8. Later versions are measured against it. It missed every latency limit, and this is what
followed. The current figures are in [the performance page](../docs/performance.md).

The runs below are a 35 s cut of the storm: the same fleet and rate, with 1,700 revokes in 20 s. They are single runs, on two
32-core VMs. The *quiet* one ran nothing else, and is the slower: the same build costs about half as much again there. The *busy*
one was shared with other builds and tests, so only its CPU figures mean much.

## How we knew

The spikes had promised 51 µs an effect for 36 processes. The product took 121 on the quiet machine, which with the generator is
22 of its 32 cores, and the acknowledgement's p99 was 170 ms. (That was the first run on a fresh VM, which
pays for touching new memory; the quiet figures in the later rows are second runs.) The profile was flat, but three things stood out.

| seen | share of the nodes' CPU, busy machine |
|---|--:|
| System calls and the scheduler: 300,000 context switches a second, two for each effect | about 35% |
| Applying entries, nearly all of it waiting for memory. One lookup in a Go map of 40,000 roots took 1.3 µs | 26% |
| The goroutine and three waits of each external effect | 6% |

Timers around each actor's round and each sync showed the rest. The 39 logs asked the one disk for over 20,000 syncs a second, near
its limit. And a storm more than doubled the number of entries, because each root's six rebinds and its fence were each an entry
of their own in all twelve partitions.

## What was tried

| change | CPU µs, busy | CPU µs, quiet | ack p99 ms, quiet | kept |
|---|--:|--:|--:|---|
| the start | 90 | 121 | 170 | |
| Four threads for each process instead of two, longer batches, checkpoints every 30 s | 85 | | | yes. With two, a checkpoint and the collector left the actor none: waits of over 5 ms to run fell from 215 to 29 |
| The ledger fetches the memory of 32 lookups at once, in tables that can say where a key lives | 84 | 120 | 62 | yes. Applying fell from 103 to 76 CPU seconds, and at full throughput an effect from 21 to 16 µs |
| One follower gets appends at once and the other every 20 ms; one entry in flight; a fence does not wait for a call that carries grants | 66 | 104 | 33 | yes |
| Idle time is credited, so a batch that the client has paced does not wait again; stray replays need no entry | 73 | | | the replays, yes. At a light load, p99 fell from 13.5 to 10.5 ms |
| No timer at the leader at all: an entry waits only for the one before it | 71 against 72 | | | yes. The same cost with less code, and 64 blocking callers went from 24,000 to 36,000 effects/s |
| Back to two threads | | 103 | 76 | no |
| Timer slack of 100 µs instead of 500 | | 130 against 118 | 47 against 63 | no: within the spread between runs, at 10% more CPU |
| Huge pages for the heap, by `madvise` on a block that is then freed | | 118 against 120 | 63 against 62 | no. It saved 14% at full throughput and nothing here, and a fault may stall to compact memory |
| Holding the collector's goal at its recent peak | 74 against 75 | | | no. A quarter fewer collections, for 1.2 GiB |

The collector's goal is in `experiments/runtime-settings/heap`. Huge pages [came back](throughput.md) for nodes that host many services.

## Wrong guesses

- **That halving the number of entries would nearly halve the CPU.** Batches of 3 ms instead of 1 saved 5%. The entries came from
  grants and fences, which ignored the batching.
- **That the duplicate index would be the cost,** as in the spikes. Its algorithm was never the problem; its cache misses were. A
  process that sleeps between batches wakes with cold caches, and this VM's memory is slow.
- **That waiting at the client and waiting at the leader overlap.** They add up, and an external effect paid the leader's wait
  three times, because its check travelled in a batch that was waiting for the log.

## The spare follower

Sending to one follower gives up the better of two disks for each commit. A hedge after 3 ms bounds that loss, and the follower
that is behind then becomes the spare. Safety is untouched: frames are only delayed, which the simulator does to them anyway. A
confirmed entry is still on a majority; the third copy comes up to 20 ms later.

## Two stalls that the storm does not show

- **5,000 roots at once** left a service silent for 286 ms, because its leader made hundreds of leaves in one round. Making twelve
  at a time brought that to 112 ms (one run each, busy machine). On the quiet one, 263 ms became 190, but
  the last acknowledgement came after 3.1 s instead of 2.2 (one run each again). Whether that is this change or noise is not known.
- **A restart after a real power loss** took up to 24 s, against 3 s after a local kill, which keeps the page cache. Replay read each
  root's book from a cold disk in turn. A batch's missing books are now read together.

## A runaway root

The first defence was a share of the leader's queue for each root. On the quiet machine it did nothing: a root that added 450,000
effects/s had about 330,000 accepted, and other roots' p99 rose 22-fold. No queue had formed at any one leader; the whole machine was busy.

A fixed rate for each root would refuse work that there is room for. So a root that asks for over a third of a partition now gets an
allowance only while that partition is twice as slow as usual. At half the storm's rate with 300,000/s more from one root, on the busy
machine, the rise went from 2.8 to 2.0 times (one run each). At full size on the quiet machine it is 5.1 times, against a goal of 1.5. Refusing still costs the front a token check and the caller a retry,
and several roots that each stay under a third are not throttled. The thresholds [changed later](stalls-and-wake-ups.md#the-throttle).

## Where this ended

In the whole storm on the quiet machine, three runs each, the acknowledgement's p99 went from 98–124 ms to 29–34, and CPU from 126 µs to 101–106.
The goal of 20 ms is missed. The machine is still about two thirds busy, and an acknowledgement waits for the slowest of twelve partitions.

About 44 context switches for each entry, of which six are inherent: a socket read, a write and a sync on each of two replicas.
The rest are Go waking an idle thread for each hand-off between goroutines, and its monitor thread. Running a follower's read,
append and reply on one goroutine would remove many, but puts the sync on the Raft loop. It was not built. [Stalls and wake-ups](stalls-and-wake-ups.md) continues from here.
