# Young permits, and a direct road for the embedded guard

## The problem

On `real-fleet`, an effect cost the three sinks about 100 µs at 87737a38. Adding up timed primitives gave a floor of 12 ([the sum](../experiments/young-sinks/floor.go.txt)).
An effect needs 4.4 µs for TLS, its MAC, two hashes, twelve overlapped misses, replication and its share of the leaves' signatures. Three logs' 1,200 rounds a second add 8 µs at 150,000 effects a second.

Ten of the twelve services are external, and the profile had two avoidable parts:

- **The embedded guard talked to its own node through the API,** for about 20 µs. The token was parsed again, a permit was spelt and parsed, and each step had a request and an answer.
- **Every replica copied each permit and entered it into three indexes,** only to take it out a few milliseconds later.

## The prototypes

Figures are the three sinks' profiles in µs an effect, for 12 s at 40,000 effects a second, on ten cores of a shared machine. Runs of one build differ by up to a tenth.
The patches are in [experiments/young-sinks](../experiments/young-sinks).

| prototype's patch | its parent | with it |
|---|---|---|
| 2: `Blot` skips its regular expression | 89, 85 | 86, 83 |
| 3: the direct road | 86, 83 | 75, 73 |
| 4: young permits, settled by attempt | 75, 73 | 65, 67 |
| 6: settlements wait for the round | 65, 67 | 63, 66 |
| 7: exclusive permits are young too | 63, 66 | 67 |
| lost: a request stays open until the leader reads it | 67 | 65, 65 |
| lost: the archive's entries wait for the round | 65, 65 | 69, 69 |
| unclear: rounds of 5 ms | 63, 66, 60 | 63, 54, 63 |

With [young rows](young-rows.md) too, they took 41 µs at 100,000 a second, and 35 against 54 in a closed loop. We had guessed that fewer requests would pay, and they did not.
Much of the cost at low rates comes from small batches: the short runs fit 24 µs an effect plus 1.7 cores.

## What the product does differently

- **No new entry admits a young permit.** The prototype had two new kinds, which spared each replica the decoding of an `Admit`, and repeated its rules in a second place.
  Now the one `run` decides, and only the permit's form differs. That form is each replica's own affair, so it also works below version 8.
- **`SettleEach` has a checksum of each holder.** A partition that has lost history gives its numbers again. By number alone, a slow act could then have committed another effect's permit.
- **`SettleEach` decides only the usual attempt.** The prototype could also answer with a whole result. The guard now asks again with a `Settle`.
- **Seats and payloads are not pooled.** An upstream written for 0.7.0 may keep its payload, and would have found another root's payload and token in it. `Convoy.Add` is 2.6% of the sinks' time.
- **Promotion keeps the permits in order.** The prototype appended a promoted permit, so the search for overdue ones could end at a newer permit, and miss all the older ones.
- **A busy root's permits stay young.** The prototype promoted them to count them from 128 on. An upper bound now decides, unless it would refuse.
- **A convoy's replies keep their order.** Two goroutines could take them, and a last reply that overtook a partial one made its admissions ask again.
- **Patch 6 is left out,** since it showed no gain and can delay an acknowledgement by a round. Patch 7 is in, because proxies' permits are exclusive, though the drill's are not.

## Each step's own gain

`rootfence drill experiments/young-sinks/workloads/short.json --profiles DIR` ran on ten cores, while the machine's other cores had a load of 200 to 850. The generator was late in every run, so no latency here proves anything.
The sinks' figures leave out the touching of new pages after a start. Base was run once with profiles. No run had a violation or a failed effect.

| build | the sinks, µs an effect | all nodes, µs an effect |
|---|---|---|
| 87737a38 | 70.4 | 153, 154, 149 |
| with `Blot`'s shortcut and the road | 66.8, 67.1 | 151, 151, 144, 147 |
| with young permits and `SettleEach` | 57.3, 63.7 | 142, 132, 136 |

One more run of the last build fell 2.6 s behind, and took 104 µs, as larger batches do. Promotion was 0.3% of the sinks' time in a longer run that fell behind too, so we blame the crowded machine.
The road gained about 3.5 µs, where its prototype gained 11 to 13 with the shortcut. We have not measured how much of that difference is the pooling.

## What is left

The profile is now flat. System calls for rounds take a fifth, applying 15%, allocation 9%, and checking a batch 9%. The stand-in upstream's own client takes 7%.
We had estimated 3 µs for one record in place of a root's twelve in the archive's table of places. All of `noteRow` is 2.3%, or 1.5 µs, which does not pay for a new format.

## A second reader's tests

The drills in [young rows](young-rows.md#a-second-readers-tests) ran these permits and the road too, and found no violation.
Reading found one rule that no test of the package held: a young permit may not proceed if its view lapsed while the admission was in the log. It has a test now.
