# Leaving a silent host, and taking it back

## The problem

[Under the real fleet's load](the-real-fleet-under-faults.md), the slowest revoke took 171 ms when a leader was killed and 1,040 ms when a host fell silent. The goals are 150 and 800.
A revoke could also take over a second just after the host returned, and two small drills had failed effects for no known reason.

We built a program that logged each step of every revoke, every failed or slow call between nodes, and every large append. We then read the timeline of the slowest revoke around each fault.
**No timeout of an election was changed.**

All drills here ran on 5 cores of a shared machine, at a load average of 40 to 500. They are cuts of the small real fleet with 400 callers, 2,000 effects and 40 revokes a second, unless a section says otherwise.
Every generator was late, and a calm revoke took 30 to 55 ms. So the figures show causes, and do not show that a goal is met.

## The return: the same megabyte, 164 times

A leader that does not know where a follower's log ends sends it a *probe*, which is an append of up to 1 MiB. Raft sends the probe again for each answer to a heartbeat.
Every read makes a heartbeat, and those for a silent host wait in sockets and queues. So the host answered hundreds at once when it returned.

One leader sent 164 copies of one append in a second, which is 170 MB for a follower that lacked about 1.4 MB. All of a node's groups share that connection, and the leader encodes each copy in the turn that fences wait for.
Our first guess had been a burst of the calls that had waited on the silent host. That burst exists, and may explain what is left.

| option | result |
|---|---|
| drop a repeated probe for some time | not built: it needs a timer for lost probes |
| send probes with no entries | not built: a follower whose checkpoints lag accepts an empty append and drops the others, so it would be sent 16 MiB at every tick |
| **cut a probe of over 32 KiB down to its first entry** | in a test, a follower that lacks 0.4 MB is sent under 1.2 MB, and was sent 41 MB before |

A check of the follower's state alone is not enough. The answer that ends the search can come in the same turn as the heartbeats' answers, and the test then sent all 41 MB again.

## The failover: waits that followed the election

The election ended 450 to 650 ms after the silence began. Each of these waits came after it, and one revoke could meet several.

| wait | seen or read, ms | change |
|---|--:|---|
| a node outside the group asks who leads only every 100 ms | up to 100 | A new leader tells the nodes that have asked it |
| a call to the former leader gets a grace, as in a handover | 100 to 125 | It gets none if that leader has owed an answer for 200 ms |
| a resolver's poll goes on with the partitions that its node led before | up to 200 | The poll ends when the node is elected, or when the leader that held the poll is lost |
| a client gives a grace to a former leader that is cut off, since it answers pings | 50 to 100 | None |

The first two took a fence's delivery from 190 ms after the new leader began to 4 ms, in one timeline each. We found the third by reading, and its test goes from 200 ms to the moment of the election.
For the fourth we tried giving no grace to a call that has waited 400 ms, if its node says that it knows no leader. A node also says that in the middle of a handover, so a slow call could lose an answer that was on its way. We took the change out, and the runs below are without it.

| slowest certificate, ms | before | after |
|---|---|---|
| a host is paused | 893, 840, 686 | 625, 945, 776 |
| it returns | 673, 847, 562 | 402, 331, 204 |
| a host is cut off | 1,250, 782, 992 | 618, 747, 981 |
| it returns | 1,130, 550, 846 | 398, 174, 244 |
| failed effects, of about 68,000 | 0, 0, 0 | 0, 1, 0 |

The runs alternated. Each had 12 changes of leader, which are those of its two faults. The failed effect lost its connection in its last attempt.

### Handovers

We had a leader resign in the replicas' simulated network, just after some links had become slow, and counted the writes that ended as `OUTCOME_UNKNOWN`. Each figure is of 2,898 writes, before and after the change.

| slow links | up to 100 ms | 200 ms | 280 ms | 450 ms |
|---|--:|--:|--:|--:|
| between the leader and a caller outside the group | 0, 0 | 72, 0 | 120, 125 | 230, 205 |
| all of that caller's | 0, 0 | 72, 72 | 127, 127 | 291, 255 |
| all of the leader's | 0, 0 | 284, 284 | 561, 561 | 1,221, 1,221 |

So handovers lose no more answers than they did. But the grace covers only a round trip that has been measured, and a node measures only the members of its own groups.

## A killed leader

The timelines had two revokes of 155 ms. The dead process's sockets closed 55 to 60 ms after each was sent, the election took 20 to 40 ms, and the rest was the revoke's own time on crowded cores.
We found no timer to remove there. The resolver's poll is the only wait above that is long enough to miss the goal by itself.

With three kills in a run, the slowest certificate took 2,190, 434 and 1,560 ms before, and 234, 275 and 700 ms after. The machine's noise decided those figures: the run of 1,560 ms was overloaded for 15 s, and failed 0.04% of its effects.

## Failed effects at an edge that is cut off

A proxy refuses a retry at once while the first call waits for the sink, so a worker spends its five attempts in 2.5 s. An edge that was cut off by itself turned unready after 1.5 to 2 s, and the balancer needs 0.5 to 0.75 s more.
So the last attempt was often the first to reach another edge. If the lost edge held the permit, it got `IN_PROGRESS`, and no attempt was left for after the resolver.

An edge now takes the limit of 1 s also when its client has given up most nodes. The client counts silence in its own turns, so a busy edge keeps its 2 s.
The edge asks the nodes that it has given up last. In a random order, with 100 ms for each, five silent nodes in a row would use up the second although others answer. With 9 of 15 nodes silent, that would be 4% of the checks.
We did not make the retry wait for the first call, because it would then hold a place at an overloaded edge.

With seven cuts in a run, 800 effects a second and two proxied services, 10, 3 and 3 effects failed before, and 2, 0 and 0 after. All but one ended as `IN_PROGRESS`, so we take them for calls that the lost edge was holding.

To see whether a busy edge now flaps, we ran three drills without faults, each on 2 cores beside 16 or 40 busy loops. All were overloaded and failed effects. Of 2,283 answers from `/readyz`, 22 were 503, and all 22 came from the old limit of 2 s.

**`edge-faults` was easier than it looked.** All its faults hit the same edge, whose callers had left at the first one, so the pause and the cut met almost no traffic. Each fault now takes the next edge. One such run failed no effect.

## A slow link

A ping whose answer is slow is now followed by the next at once, until the link is proven slow. With 300 ms more, six samples take 1.8 s in place of 2.4 s.
In one drill before and one after, revokes were calm in the fifth second of both faults, so these cuts are too coarse to show the gain. The 8 s of the full fleet did not appear at this rate.

## Still open

- **The 230 and the 36 failed effects of the two earlier drills did not come back.** The cause of neither is shown. The first run reported a leader that was 97% busy. We saw the same figure for a paused follower, so it may be only a turn that the pause interrupted.
- A permit that a lost edge holds goes to the resolver only once a retry has met it, or after 10 s. So a caller still fails if its last attempt is the first to get through.
- A client learns of a new leader 30 to 150 ms late, since it asks every 50 ms and needs two answers.
- A partition's new leader answers `STALE_VIEW` until its first renewal, which costs the waiting calls one attempt.

## Two mutants that had been caught by luck

These changes moved the simulator's timings, and `SUSPECT_SEALS` and `SUSPECT_DELIVERS` then survived the eight draws of delays that each script runs under. Their two scripts now run under those eight and 32 more, and catch both.

## On 32 cores of a crowded host

Commit 84219efd ran alternately with cb595250, which lacks these changes, in cuts of `failover-silent`: 50 s, 10,000 roots, 50,000 effects a second, and the seeds 95500 to 95502.
The host took a fifth of the machine's time, and every generator was late, so these prove nothing about speed. No run that finished broke a promise.

| | slowest acknowledgement, ms | failed effects, of 2.5 million |
|---|--:|--:|
| cb595250 | not finished, 991, 1,860 | not finished, 8, 371,587 |
| 84219efd | 824, 1,350, 1,320 | 16, 976,009, 800,260 |

**With no processors to spare, a silent host tips the cluster into overload, and the newer commit failed more effects.** Its drill also [retries on time](overload-with-punctual-retries.md), which makes an overload harsher.
We did not part that from the product's changes. The next run should give both programs the same drill.

## One failure that was not reproduced

`TestSuspensionsAndRenewalsHoldWhileNodesAreKilled` once got `REVOKED` for four payments. The test let its root expire without waiting for its payers, and the client takes up to 50 ms to notice a cancellation, so those answers were probably right.
The test now waits, and still fails on any earlier `REVOKED`. That cause was found by reading: 100 more runs of the old test did not fail.
