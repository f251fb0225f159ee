# The scheduler, against its rivals

## The problem

A group's leader must decide whose work goes into the next entry, and whose is refused. The [throttle](stalls-and-wake-ups.md#the-throttle) guessed at
congestion from latency, and refused innocent roots. Its successor served roots in equal shares of cost (deficit round robin), sent a request's results
in parts as they came, and shed work after 250 ms. That was chosen on paper. We then built the rivals, and ran them all on floods and an overload.

## How we measured

`experiments/scheduler/run.sh` gives a cluster of two services 3 cores of an 8-core machine, and the generator the rest. Live traffic is 15,000 effects a second,
with a p99 of 6 to 11 ms in calm, and 400 roots are revoked. On top of that comes one of:

| load | what |
|---|---|
| small | one root sends 300,000 small effects a second, from a client of its own |
| large | five roots send 300 payloads of 1 MiB a second |
| shared | as *small*, but through the client that live traffic uses |
| overload | the whole fleet adds 500,000 effects a second |

The rivals ran one after another on each machine, and each load ran on three machines. Runs of one program differ by up to seven times between machines,
so only large differences count. `results.jsonl` has every run. None broke a promise.

## First round

The patches are in `experiments/scheduler` of commit 6d30ab2, and apply to 1582f74. Each cell has the other roots' p99 in ms on the three machines, and the worst share of their effects that failed. ∞ means over 1% failed.

| scheduler | small | large | shared |
|---|---|---|---|
| equal shares, as it was | 163, 174, 221 | 119, 118, 294 | 1,890, 248, 469; 0.3% |
| one FIFO, where no root may hold more than is free | 359, 153, 187 | 236, 130, 340 | 1,840, 505, 432; 0.2% |
| one queue, newest first and 20 ms once it stands (adaptive LIFO) | ∞, ∞, 1,740; 4.7% | ∞, 964, ∞; 2.6% | ∞, ∞, ∞; 8.1% |
| equal shares, and 20 ms once the queue stands (CoDel) | 598, 599, 230 | 318, 65, 219 | ∞, 764, 344; 3.9% |
| equal shares, shedding after 80 ms | 307, 191, 175 | 76, 305, 148 | ∞, 521, 458; 0.9% |
| equal shares, with no results in parts | 394, 406, 381 | 336, 310, 327 | ∞, 455, 516; 0.6% |
| equal shares, in entries of a quarter the size | 159, 178, 72 | 123, 66, 120 | 618, 84, 189 |

- **A queue that knows nothing of roots fails them.** Adaptive LIFO refuses whoever is unlucky.
- **Shedding sooner did not help the others.** A flood keeps the queue standing, so CoDel's short limit applies to everyone, and each stall then sheds the innocent.
- **Parts are worth about a factor of two**, even where the flood has its own client.
- **The FIFO was nearly as good as equal shares, and refused sooner**: a p99 of 62 and 151 ms, against 341 and 385. We had expected it to lose clearly.
- **All of them were 10 to 30 times slower than calm**, against a goal of 1.5.

The last two have one cause, and the smaller entries showed it. The order within the queue hardly matters, because a scheduler that never idles lets the
flood fill three entries of 1,600 operations at all times. Everyone's effect is in one of those, behind the two before it.

## Second round: do not give the flood what is left over

Smaller entries for everyone have a price: in the overload they failed the most live effects on every machine, 15 to 22% against 6 to 14%. So we bounded
what one root may put into an entry, and stopped counting its backlog as a reason to send a second entry early. These ran on aa6bbd8, two to four times each.

| scheduler | small | large | shared | acknowledgement's p99 under *small*, median |
|---|---|---|---|--:|
| equal shares | 104 to 307 | 50 to 75 | 173, 2,760 | 132 |
| entries of a quarter the size | 54 to 90 | 56 to 67 | 85, 472 | 58 |
| 128 KiB of cost from a root in an entry | 38 to 194 | 50 to 51 | 32, 530 | 56 |
| 32 KiB | 18 to 57 | 28 to 33 | 21, 132 | 27 |

We did not ship a bound for each entry, and kept no patch of it. By arithmetic it has two faults. On a link of 80 ms a payload of 1 MiB would never earn its turn before it was shed.
And 32 KiB is less than an honest root sends in the most skewed of the drawn workloads. **What we shipped is a rate**: a root with a backlog gets 24 KiB of cost
a millisecond, which is about 40,000 small effects a second at each partition. It gets more if the other roots together use more, and any amount if it is alone.

## Third round: refusing is work too

We expected that to settle it. On [six machines](six-machines.md) it did not. These are cuts of the `flood-*` workloads, 24 s long, one run each, with the others' p99 in ms. Calm was 17 to 23.

| | small | large | permits |
|---|--:|--:|--:|
| equal shares | 168, and 62 on another six | 153, and 167 | 133 on the other six |
| with the rate | 128 | 229 | 119 |
| and the stream read slower | 22 | 74 | 77 |

With the rate, the leader's goroutine was still nearly always busy, and 40% of that was taking in 450,000 calls a second in order to refuse them. The others' calls
waited behind those in its mailbox. The flood of large payloads got worse. Our guess is that it was now refused sooner, and so could send more bytes.

So a stream that carries only one root's commits is now read slower once it has had more than 16 KiB of cost a millisecond refused. The flood then backs up in
its own client, which refuses it there. A stream that roots share is never slowed, because the innocent would wait with it. So **a flood that mixes two roots on one
stream, or opens many streams, still gets the middle row.** The rows were taken at different commits, and other work landed between them.

The parts had a fault of their own. A reply counted as a part if it had a field `more`, which pages of the audit log and of unsigned certificates have too. Such a
call was answered twice, and the second answer blocked a group for good if its caller had gone. The tests on two cores met it as a node that never stopped. The field now has a name of its own.

## The overload was not the scheduler's

Under *overload* no rival differed much. Each confirmed 52 to 83% of its best rate, and the median refusal took 280 to 830 ms, whether the limit on waiting was 20 ms or 250.
So the queue was somewhere else. Six machines with an overload of spawns showed where. The spawns confirmed fell from 220,000 a second at the knee to 40,000, and the
rest timed out after 1 s and were not refused. A stream is not read while it waits for a worker to check its tokens. Each wait was about 10 ms, far below the limit,
but there was always another. The calls queued in the flow-control window and the client, and the node checked, entered and minted spawns whose callers had gone.

Now a stream may wait for workers only half of the time. Past that it takes a free worker or refuses the batch, which is cheap, and so it catches up.

The refusals then came from the scheduler, but only after its 250 ms. A root's excess is refused at once only while that root has a backlog, and among 40,000 roots
none keeps one. So once a root with little waiting has had work shed, the whole queue is held to the size that it then has, until it is next empty.

| 750,000 spawns a second, beside 150,000 effects | confirmed, of the best | refusal p50, p99 | acknowledgement p50 | certificate p50, p99 |
|---|--:|--:|--:|--:|
| before | 59% | 1,010, 1,100 | 189 | 1,130, 5,380 |
| streams refuse | 83% | 264, 416 | 130 | 586, 4,080 |
| and the queue has a limit | 87% | 68, 380 | 136 | 214, 405 |
| and a spawn costs three operations, for shorter entries (not kept) | 80% | 97, 412 | 125 | 192, 521 |

These are single runs of 32 to 38 s, in ms. An overload of effects gained nothing from the first change: its refusals took 287 ms at the median before and 305 after.
Our guess is that its queue stands in the leader's mailbox, which gets 2 ms of each round and sheds by age. **That is not fixed**, and neither is an acknowledgement of over 100 ms in any overload.
