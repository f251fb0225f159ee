# The simulator, and what it found

## The problem

The models check two rules in isolation: `model/fence.pml` treats each group as one atomic machine, and the restart rule's
model had no snapshots, no unsynced writes and one change of members. Neither runs the product's code.

## Choices

- **Real replication under real state machines.** `internal/core/coretest` drives the machines on a fake log, and package `replica`
  tests a toy machine. The simulator joins the two. A seed costs about 0.11 s of CPU (4,000 seeds in 419 s).
- **Clients are coroutines** (`iter.Pull`), resumed by the scheduler. They read as straight-line code and stay deterministic.
- **Each seed leaves about half of the faults out.** The restart rule waits for every member, so frequent crashes can hide what
  other faults would do to a running group.
- **The services keep the record.** An atomic effect happens when its first replica applies it, and an external one when the
  upstream takes it. Most checks run at that moment, so a failure's trace ends near its cause.
- **Mutants are overlays**, not switches. The price is that a mutant must follow edits to the line that it replaces.
- **Scripts beside seeds.** The first 400 seeds did not catch the removal of `dropOld`, so each rule of the models has a
  script. A script only sets the scene, and the same checker judges it.

## Bugs found

All were in replication, and all were stalls during a move of a replica. None gave a wrong answer. Each has a script in
`test/sim/restart_test.go`. The seeds are those of the simulator's first commit.

| seeds | what happened | fix |
|---|---|---|
| 29, 39, 63 and five more of the first 200 | A replica that was moved away, and restarted behind its floor, never deleted itself. Each tick began a new round of polls, which cleared the reports just before the check that reads them. | Check first. |
| 2562 | A leader sends an entry before its own sync. Only a learner got one, and the voters lost power. They all took the learner's log as their floor, which no voter could reach and no learner can lead with: the group was down for good. The restart rule as designed has this hole. | A replica that does not vote reports only what it knows to be committed. |
| 2306, 2710, 3781 | Raft never confirms a read that is under way when the group shrinks to one voter. Later reads queued behind it, and sinks answered `STALE_VIEW` for ever. | Ask again after each change of members. |

## False alarms

| seeds | what happened | what changed |
|---|---|---|
| 606 | A one-member group moved, and its old node was then rolled back to before the move. It led a second history. That is every replica rolled back, which nothing can detect. | Faults spare one node of each former set of members. |
| 19901 | A dead node's removal was committed, and both other members of the control group restarted before either had saved the new map. They rightly waited for an operator. | The simulated operator vouches until every node has the map. |
| 936, 1987 | The simulator restored the disk of a node that was gone for good, and then waited for it. | It does not. |
| 744, 1011 | The audit replayed a key with a payload that had lost to another, and did not accept `KEY_REUSED` as an answer. | It does, but never for the payload that won. |

The first script for `dropOld` failed to catch it, and so did the second. A late acknowledgement from an old run is harmless
if the follower's log is merely short, since it then forces an election; and the late heartbeat answers that came with it
made the leader repair the log first. It does harm only when it arrives alone, for a follower that has an overwritten tail.

## The long runs

All came after the fixes above, with seeds that had not been used before.

| commit | command | simulated time | failures |
|---|---|---|---|
| 513e2cd | `make sim SEED=1000000 COUNT=100000` | 285 hours | 0 |
| 209b95c | `make sim SEED=2000000 COUNT=40000` | 114 hours | 0 |
| 4508f01 | `make sim SEED=4000000 COUNT=100000` | 285 hours | 0 |
| c8f23b6 | `make sim SEED=6000000 COUNT=50000` | 143 hours | 0 |
| 9414321 | `make sim SEED=7000000 COUNT=20000` | 57 hours | 0 |

The first took 22 minutes on 12 cores of a busy machine. It had 109,552 bad disks, 505,541 installed snapshots, 33,861 moves,
4,386 nodes lost for good, 2.1 million confirmed rebinds and 7.2 million committed external effects. The others cover later
changes to the sinks, the ledger and replication, and every mutant was still caught after each.
