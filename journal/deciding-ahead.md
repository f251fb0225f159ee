# A partition's leader decides ahead of its log

## The problem

A partition's one goroutine saturated at 55,000 to 85,000 effects a second of real traffic, and half of the drawn workloads failed effects.
Probes on that goroutine, at 0c5f1f9, showed what it did besides deciding:

| on the goroutine, on all three replicas unless it says otherwise | cost |
|---|---|
| reading Pebble for a replayed key | 65 to 180 µs each. Replaying 3% of the effects took up to 45% of the leader's |
| reading Pebble for a service's state, whose cache held 131,072 keys | 32%, with 400,000 roots |
| making leaves, twelve in a round (leader only) | the busiest partition was last for 92% of the roots in a mass revoke |
| hashing each payload, running the service, and copying the payload into frames and the log | the rest of 6 to 11 µs an effect |

Spikes that only moved the reads away ended the collapses, and left the leader 43 to 90% busy. So the work had to be split too.

## Options

| design | what it gives | what it costs |
|---|---|---|
| **Lanes in one log**: apply ranges of slots side by side | all stages in parallel | A row's sequence is global and is shown to the service, so deciding and filing stay serial. The ledger, its checkpoint and its format would be split. A service must promise that its roots share no state. Every replica still does all the work |
| **More partitions for busy services** | all stages in parallel, with no new code on the hot path | Someone must know which services are busy. [Growing](growing.md) moves only new roots. Each revoke gets more fences, and each partition its own entries |
| **The leader decides, and the log holds rows and writes** | the service, the hashing and the searches each on other cores; followers do a third of the work; no payloads in the log | The leader must know what entries under way will do. A service's writes are replicated. External effects gain less |

Lanes were weighed on paper only. By the profile, they would leave about as much on the serial part as the third design does, and add CPU where it removes some.
The other two were built, and run at full length on one quiet machine of 32 cores, with one generator. Each row is one run, and offers 300,000 effects a second.

| | confirmed a second | failed | certificate p99, ms | CPU µs an effect | leader busy |
|---|--:|--:|--:|--:|--:|
| `one-service.json`: neither (0c5f1f9) | 131,000 | 55% | 63 | 56 | |
| four partitions (0c5f1f9) | 281,000 | 5.2% | 103 | 50 | |
| **the leader decides** (a748640) | 238,000 | 20% | 40 | 32 | 93% |
| both | 301,000 | none | 20 | 32 | 35% |
| `one-service-external.json`: one partition (a748640) | 102,000 | 65% | 113 | 73 | 100% |
| four partitions | 301,000 | 981 effects | 82 | 56 | 77% |

The leader that decides is the default, because it needs no one to know which service is busy, and takes 43% less CPU. **Alone it misses the goal of 300,000.**
More partitions confirm more, and for a busy external service they are the only remedy. They cannot be the default while growing moves only new roots:
by the time a service is seen to be busy, its roots have been placed.

## How the leader can know

Apply used to decide from replicated state, which is right by construction. A leader that decides earlier is right only if it accounts for the entries in between.
They are all its own, so three rules are enough. `model/ahead.pml` checks them, and the simulator has a mutant for each.

1. An effect waits while an entry under way has its key, or its root's fence.
2. The service reads the writes of the entries under way, over the applied state.
3. A fence does not wait for the service. If it overtakes an effect of its root, that whole entry is dropped and decided again, since later effects may have read its writes.

We weighed letting Apply check each verdict, and refuse a wrong one. One wrong verdict would void every later entry under way, so an agent that sent each
key twice could have stalled everyone. With an exact leader that path would never run, and so never be tested. Apply only asserts the fence and the row count.

We also weighed making a fence wait for the running batch, which is less code. A slow service or a cold read of its state would then hold a revoke.

An `Admit` is still decided by Apply, since twins, holders and settlements make its rules much harder to predict. The leader marks one whose key has no past, and no replica looks that up again.

## Reads on other goroutines

The spike searched in the background, and could only find a row, never prove that there was none: a checkpoint might delete a page under it. Here a checkpoint's
write waits for the jobs that began before it. A job then reads exactly what the goroutine could have read, with no snapshot.

The lookup is written once. It runs in a mode that reads nothing and returns the searches that it lacks, and then runs again with their results. That also
covers the second and third keys of a failed attempt, which the spike left on the goroutine. Searches queue in a second instance of the scheduler, so they needed no bound of their own.

## What each step gave

These are single runs of a 36 s cut of `one-service.json`, which offers 300,000 effects a second. They had 18 cores of a machine that other work kept full, which about doubles every cost.

| step | confirmed a second | leader's goroutine, µs an effect |
|---|--:|--:|
| the leader decides; searches and leaves are offloaded | 203,000 | 3.9 |
| only a root's excess is queued by root; an overtaken entry is found by a small set | 235,000 | 3.2 |
| effects are screened once, at their turn; a flat table for the state; the next entry is decided while the service runs | 299,000 | 2.6 |

In the last row a follower was 29% busy, and the leader still read the store 6 times a second.

## Wrong guesses

- **That decoding three times mattered.** A decode takes about 25 ns. What looked like decoding was waiting for memory, since each operation lies a payload's length from the last.
- **That the fair queue was free.** It sorted by root whenever 256 KiB waited, which at this rate is always: a map entry and a slice for nearly every effect, or 0.75 µs.
- **That exports could simply queue for a job.** The simulator's audit asked for 600 at once. Each was done after its caller had gone, and none ever finished in time. They now have the same deadline as other work.
- **That the simulator would pass unchanged.** It took a call of the service for the effect. It now waits until a replica applies an entry with that run's mark, and checks that the state counts every effect once.

## What is left

The goroutine still takes 3 µs for an atomic effect in a long run, and 8 for an external one, which it admits and settles. Most of that is waiting for memory,
and no single function has over a sixth. Huge pages for the leader saved 3 to 7% of the CPU in three pairs of runs, and two of those three had a stall of over 500 ms, so we left them off.
The next step is to move existing roots between partitions, so that a busy service can be split while it runs.

A service that rewrites a large value for each effect now sends it through the log each time, where checkpoints used to merge those writes.
A root's running digest is still hashed on the goroutine, once it has 4,096 unsaved rows.
