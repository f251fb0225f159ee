# An overload whose retries come on time

## The question

At twice its best rate, a cluster should serve 90% of that rate and refuse the rest promptly. It [served 71%](the-real-fleet-under-faults.md#overload), and [six servers collapsed](the-real-fleet-on-separate-machines.md).
We looked for the wasted work, and tried five changes. **None gained reliably, so the edges are unchanged. The drill had a fault, which is mended.**

[run.py](../experiments/edge-overload/run.py) runs a cut of `real-fleet` with a peak of 20 s, and keeps the servers and the generator on different cores.
Other programs took a large and changing part of those cores, so we never found the best rate, and most peaks were probably well over twice that. **Only [the last series](#on-quiet-cores) had quiet cores.**

## The drill sent its retries late

An effect and its spawn make all their attempts within 13 s. Yet the median effect of most seconds in one peak took 14 to 19 s, while the generator's p99 was only 16 ms late.
That measure counts only first attempts. Retries ran on one goroutine for every four cores, and in an overload most calls are retries.
Their backlog made the peak milder, and kept the load high after it. There is now one such goroutine for each core.

| retries, in one run each | cores of the servers | peak, effects a second | worst second's median wait | the confirmed rate was back at its base |
|---|--:|--:|--:|---|
| before | 4 | 36,000 | 19 s | not in the 10 s that were left |
| after | 3 | 20,000 | 2.2 s | 3 s after the peak |

The two runs differ in size, so they show only the direction. The backlog that drained for 19 s on 32 cores may have been this one. If so, the 71% is too kind, and the slow recovery too harsh.
A generator that is short of cores still sends retries late, and nothing measures that.

## The wasted work

These are from two profiles of unchanged edges in a peak.

| | share of the edges' CPU |
|---|--:|
| writes of answers and refusals in frames | 24%, 28% |
| TLS handshakes, although every caller was connected before the peak | 13%, 19% |
| proxied calls, which take [23% without an overload](cold-connections.md) | 4%, 4% |

**The connections seem to be lost in the first seconds.** In many runs almost nothing was confirmed from about the peak's third second to its fifth.
A loop refuses nothing for the first 1.2 s. Even a crowded door takes 4,096 batches, which is over a second's work for these edges. Callers give up after 1 s, and those with HTTP/1.1 then hang up.

The proxied service did not get its connections back until the peak ended, and about nine tenths of its failed attempts found none free.
We think that [refusing a new connection's first 100 ms](edges-in-overload.md#stuck-pools) fails here because a busy edge's refusal also comes after the hang-up.

## What we tried

[gather.patch](../experiments/edge-overload/gather.patch) has the first change, and [rivals.patch](../experiments/edge-overload/rivals.patch) the next three.

- **Gather:** while a loop is behind, a connection's answers wait up to 100 ms for each other, and leave in one write.
- **Door:** proxied calls [pass the door](one-door-for-proxies-and-leaders.md), and 16 go in each round.
- **Favour:** each round has 32 proxied calls and 8 ms for JSON. The excess then falls on frames, whose refusals are cheapest.
- **Pace:** a crowd is what the door answers in 100 ms, from 256 to 2,048 batches.
- **Hold:** a stuck address's new connections are refused for 1 s.

The servers had two cores, and there were 1,500 callers and as many for the proxy. Each row is one run of each program. Most ran side by side, with three cores for each generator.
The figures are effects and spawns confirmed in each second of the peak.

| change | peak | unchanged | changed | generator's p99 lateness, s |
|---|--:|--:|--:|--:|
| gather | 13,000 | 2,774 | 2,552 | 65; 65 |
| | 13,000 | 4,153 | 2,211 | 48; 52 |
| | 13,000 | 8,952 | 5,374 | 1.8; 2.9 |
| gather and door | 20,000 | | 7,396 | 2.9 |
| gather, door and pace, beside that run | 20,000 | | 4,750 | 4.1 |
| gather, door and favour | 16,000 | 1,686 | 2,424 | 77; 59 |
| | 12,000 | 3,501 | 5,437 | 0.7; 1.1 |
| the same in turn, with eight cores for the generator | 10,000 | 4,781 | 1,083 | 0.04; 0.14 |
| those three and hold | 8,000 | 5,225 | 4,253 | 5.5; 0.9 |
| those three and pace | 8,000 | 3,741 | 2,881 | 14; 7.4 |
| | 20,000 | 6,153 | 3,843 | 0.15; 0.22 |
| the same in turn, with eight cores for the generator | 10,000 | 4,781 | 5,206 | 0.04; 0.01 |

We expected gathering to be a plain gain, and it lost all three pairs, for a reason that we did not find. Favouring can starve the frames: in the run with 1,083, most attempts timed out and few were refused.

**Only the last run kept the proxied service alive with a punctual generator.** No partition was silent for over 0.6 s, against 22 s, and the certificate's p99 was 282 ms, against 3,990.
Pace had the lower p99 in all four of its comparisons, though narrowly in two, and served less in three.

The drill failed several runs of both programs because the proxied service had accepted too little. In the two pairs that were a minute late, it stopped waiting, and so lacked certificates.

## On quiet cores

A second reading found that rivals.patch never counts the answered batches, so its crowd is always 256. If the runs above used that code, they tried a small fixed crowd, and not pace.
[pace.patch](../experiments/edge-overload/pace.patch) has pace alone, with the count. It and the rest of rivals.patch then ran in turn with the unchanged program on a quiet machine of 32 cores, with the seeds 95100 to 95102.

```sh
python3 experiments/edge-overload/run.py bin/rootfence report.json --nodes 0-7 --edges 0-7 --generator 8-31 \
  --base 12000 --peak 60000 --set '{"connections": 4000, "clients": 80}'
```

Peaks of 26,000, 32,000 and 38,000 effects a second failed none. The peak of 60,000 offers 90,000 effects and spawns a second, and 1.38 million effects in the whole run. Each program's first run was 5 to 7 ms late.

| | confirmed in the peak, thousands a second | failed effects, thousands | certificate p99, ms | a partition's longest silence, s |
|---|--:|--:|--:|--:|
| unchanged | 70, 82, 80 | 198, 62, 72 | 201, 123, 131 | 6.2, 0.5, 0.7 |
| pace | 63, 84, 76 | 293, 19, 88 | 206, 172, 122 | 4.8, 0.3, 0.7 |
| pace, door and favour | 57, 63, 77 | 334, 258, 70 | 131, 105, 104 | none listed |

**Pace alone gains nothing.** The lower p99 that we had credited to it comes with door and favour. Those two also keep every partition in use, but confirm 4 to 23% less and recover a second or two later. So they stay out.
The unchanged program confirmed more in this peak than in any that it carried whole, since its batches grow. Its median wait was back under 100 ms 2, 3 and 9 s after the peak.

**This is not yet the goal's test.** We had guessed a best rate of 30,000, but it is between 38,000 and about 55,000. The peak was therefore only 1.1 to 1.6 times that.

## What to try next

Run a peak of 100,000. Then try door without favour, to learn which of the two costs the rate.
