# Replication is actors behind one small interface

## The problem

The simulator must run the production code, and most bugs of replication are not in Raft but around it: routing, recovery, truncation and
moves. In the spikes, waking a thread was the largest cost after the store. So the code must be deterministic, and yet use many cores with few wake-ups.

## Options

| option | verdict |
|---|---|
| One loop for the whole node | simplest to simulate, but one core applies every group, and a slow apply delays every heartbeat. Not built |
| The library's `Node`, with its goroutines and channels | cannot be simulated, and adds a hop to each message. Not built |
| **An actor for each replica and one for the log, with a mailbox each** | chosen |

An event is a closure, and a shell only queues, runs and times them. The host is a few hundred lines that decide nothing. The table of calls has a mutex
instead of a mailbox, so that a call goes from its caller straight to the leader's queue or the socket.

An append takes four frames. With the library's commit-only appends it took eight (`TestAnAppendCostsFourFrames`). The log's writer
sends a follower's acknowledgement itself, and the follower learns of the sync with its next message, which saves it a wake-up.
`go test -bench . ./internal/replica/host`, with three hosts in one process, real syncs and no sockets, took 332 µs for one 4 KiB entry at a time,
and 19 µs each with 64 under way (one run, on a shared machine).

In a profile of the storm on 39 processes, the log's actors were 10% of all CPU, the generator's included, and mostly the kernel's. Raft's own `Step` and `Ready` were under 3%.
Reading a clock that runs through suspension is a system call, and was 1%.

## Elections

The library's timeouts cannot be seeded, so followers only count ticks and the replica decides when to campaign. That also lets members go in the map's
order, so that votes seldom split. The longest time without a confirmed append, for a caller on another node, in simulated time over 40 seeds with no network delay:

| fault | ms |
|---|--:|
| leader killed, or cut off | 660 |
| its disk stalls | 440 |
| it restarts at once | 60 |
| it can send but not hear, with the library's check of the quorum | 1,440 |
| the same, checked at every tick | 1,150 |
| the same, and followers take its campaign as a resignation | 760 |

## Calls

`UNAVAILABLE` must mean that nothing happened, so a request cannot be tried on one member after another. It waits on its own node while harmless
probes find the leader. The same probes tell a long poll from a dead leader.

The network may repeat a frame, so a receiver remembers which requests it has seen, and a request names the term that it is for. I thought that
enough. Random faults proved it wrong in 6 of 300 histories: a leader took a request and restarted, the new process refused a late copy, and the
caller sent it again. Now a node refuses only requests for a term that its own process won, and calls the outcome of any other unknown.
