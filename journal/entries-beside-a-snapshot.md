# Entries wait beside the snapshot that they follow

## The problem

A leader kept the entries after a snapshot in memory, up to 2 GiB. If more passed during the transfer, the member [needed another snapshot, for ever](bugs/replication/catch-up-never-ends.md).
By estimate, that is the normal state of a busy partition after two days.

## The options

| option | verdict |
|---|---|
| Slow the group down while it sends a snapshot | It was tried before, and admitted no effect for 20 s at a stretch |
| The leader writes the entries to its own disk | Raft reads its log on the group's goroutine, so each read would stall the healthy leader |
| The receiver puts them into the snapshot, and applies them before it joins | Hours of entries take long to apply, and the leader's memory would run out during that instead |
| **The receiver queues them in a store of their own, and the transfer goes on during the replay** | This was built |

Each item of the queue is one of Raft's own appends, with committed entries only. Raft already allows for messages that arrive late, so the queue needs no new rule for safety, and no format that outlasts a run.
Each entry still goes through the log before it is acknowledged. The leader learns of the replay from those acknowledgements, and ends the transfer when they reach what it has in memory.

Entries go only once they fill half a chunk, so a short snapshot of a quiet group is as it was.

## Figures

An emptied sink got its snapshot over a link of 6 MB/s, while effects added 3 MB/s and the sinks had 128 MiB each. These are real processes on a shared machine.

| | snapshots installed | ready, with the load still on |
|---|--:|---|
| before | 3 in 90 s, when the script gave up | no |
| after | 1 | after 37 s, where the link alone needs 27 |

## Wrong guesses

- The first version waited for more entries even after the leader had dropped the next ones, and so waited for ever. It now ends the transfer.
- It kept an idle transfer alive by sending the last chunk again. That never repeats an acknowledgement of Raft's that was lost, so it now sends an empty append.

## Limits

- The receiver's disk needs room for the entries too. Without it the snapshot is refused, and `status` says so.
- A change of leader begins the snapshot again, as it did before. Members' stores differ, so another cannot go on where one stopped.
- Entries go before the store. On a link that is slower than the load, the snapshot makes no progress.
- One chunk is under way at a time. By reading, the store also waits while more than half of the largest chunk passes in each round trip, which is about 60 MB/s for one log at 70 ms.

A second reading ran the older scripts of a catch-up with little memory, on a nearly full disk and over a slow link, and found nothing. Nor did a new test of a disk that fills during the replay.
