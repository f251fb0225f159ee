# What a log entry costs, and what could be taken off it

## The problem

The storm cost 80 to 95 µs of CPU an effect, against 9 at full throughput, and an acknowledgement's p99 was about 25 ms. The plan was
a follower that reads, appends and answers on one goroutine, followers that apply in long runs, and a commit on any majority.

The runs below are an 18 s cut of the storm, with 100 carriers to a root and another seed, on a 32-core EPYC of family 26 that ran nothing
else. They are single runs unless several figures are given. The same build varied from 87 to 105 µs and from 25 to 76 ms, so only large differences mean anything.

## Where the time went

A sampled profile of every process, kernel included, at 378a15c on a machine with other load:

| part | µs an effect |
|---|--:|
| Go's scheduler and its monitor thread, with their calls into the kernel | 18.5 |
| sockets and the log's writes and syncs | 12.5 |
| applying, on three replicas | 9.7 |
| Raft, the replica, the transport and the mailbox | 8.8 |
| the front, gRPC and external effects | 9.1 |
| checkpoints and Pebble | 5.8 |
| page faults, as the heaps grow | 5.6 |
| the collector | 3.1 |

No line is large, and each is several times its cost in a warm loop. An idle cluster of 18 processes used half a core.

The disk was the larger part of the latency. It took 32,000 requests and 250 MB a second, for 30 MB of payload, and a sync took 1.0 ms at the
median and 4 ms at p99. With the data on tmpfs, which is no way to run it, the acknowledgement's p99 fell from 25.6 to 14.7 ms. Half of those bytes were
zeros: a new file of the log grew by 512 KiB inside an append, so one sync in about a hundred also committed the file system's journal. A revoke waits for about 28 syncs.

## Options

All but the last three are switches in `experiments/one-goroutine-follower/switches.patch`, which is in commit 6d30ab2 and applies to fbe13dd.

| option | CPU µs | ack p99 ms | kept |
|---|--:|--:|---|
| none | 111, 96, 90, 93 | 68, 26, 23, 22 | |
| One goroutine reads, appends, syncs and answers, and followers apply a dozen entries at a time | 91, 88, 85, 87 | 37, 31, 25, 26 | no |
| The same without the long runs | 96 | 36 | no |
| The one goroutine, with huge pages and a leader that sleeps through its own sync | 79, 83, 85 | 25, 32, 32 | no |
| The one goroutine, and the spare follower hedged after 15 ms in place of 3 | 88 | 31 | no |
| That, and `O_DSYNC` in place of a write and a sync | 84 | 25 | no |
| That, and a timer slack of 100 µs in place of 500 | 98 | 30 | no |
| That, and a client that lingers for 5 ms in place of 3 | 74 | 25 | see [the client](hot-path.md) |
| The one goroutine, and a scheduler slice of 200 µs | 94, 91 | 31, 28 | no |
| The one goroutine, and a collector goal of 400% | 95, with 14 GiB for 8 | 41 | no |
| The one goroutine, and four threads for each node | 89 | 29 | no: a fixed cap starved a group |
| The log's next file is prepared in the background | not measured apart | | yes |
| A commit on any majority, and fences sent to both followers at once | not measured apart | | yes |
| No heartbeat to a follower that appends are reaching, and a clock that makes no system call | not measured apart | | yes |

The single goroutine made 15% fewer context switches, and saved about 5% of the CPU. It did not improve the tail, which comes first, and it
would put a sync in the way of every frame on that connection. So it lost.

Huge pages on every node were tried again once the other work had landed (696354d), alternately and on a 22 s cut. They gave 73.9, 72.5 and 73.4 µs against
89.6 (the machine's first run), 76.7 and 75.9, the same tails, and 1 GiB more memory. On a draw with 69% one-shot carriers they gave 125 µs against 124. They stay off.

## A commit on any majority

With asynchronous writes the library applies only what is stable locally. A leader now tells it so at once, and holds back only its own
vote for the entry until the sync. The commit rule is untouched: the mutant that releases the vote early too is caught by the simulator.
A leader runs at most 64 writes ahead of its disk. If it crashes there, it comes back like any replica with an old disk, and the restart rule covers it.

A leader still moves away only from a disk that stalls for 300 ms. Moving away from a slow processor was not built: a
leader cannot tell a slow machine from one that its own leadership makes busy, and load alone must never cost a term.

## Wrong guesses

- **That hand-offs between goroutines were most of the scheduler's cost.** Go wakes a second thread, and its monitor, for each
  packet or finished write whatever the program then does. Only fewer packets and writes remove those, which is why the client's linger saved more than all the rest.
- **That the hedge fired on most commits and tripled the syncs.** Making it five times later changed nothing. The kernel counts each flush as a write too.
- **That threads waited because their slices were long.** The kernel reported runnable threads waiting 39% of the time on a half-idle machine, with either slice.
