# The new path on separate machines

## The question

One machine cannot give the generator, the edges and the nodes cores of their own at 150,000 effects a second, so it leaves three questions.

1. Do six servers of 8 cores carry the whole `real-fleet` with no failed effect, where release 0.7.0 [needed twelve](where-the-time-went-at-version-7.md) and failed 0.11%?
2. Where does a revoke's time go there, in bare round trips?
3. Does [the longer beat](beats-of-a-wide-cluster.md) save anything when an edge sends to twelve leaders?

## The first runs

The build was f15973d7, from the middle of this work, with TLS and an archive. Twelve machines each had a generator and an edge, and three had the upstreams. All had 8 cores.
**Neither run carried the fleet cleanly, and neither broke a promise.** Each column is one run, and times are in ms.

| | 0.7.0 on 12 servers | 6 servers | 12 servers |
|---|--:|--:|--:|
| effects that failed | 0.11% | 10.6% | 7.6% |
| cores that the hosts withheld from a server: mean; most | 1.4; 3.5 | 2.3; 3.8 | 1.3; 3.0 |
| a bare round trip: median; p99 | 6.7; 43 | 15.6; 104 | 8.0; 86 |
| certificate: median; p99 | 79; 664 | 155; 1,400 | 49; 454 |
| the median, in bare round trips | 11.8 | 9.9 | 6.1 |
| the p99, over the bare round trip's | 15 | 13 | 5.3 |
| CPU for an effect, µs: nodes; edges | 225; 183 | 113; 165 | 172; 118 |
| changes of leader | | 16 | 8 |

The CPU is the cores from 20 to 80 s over the offered rate, so refused effects flatter it.

- **On six servers the leaders gathered on one machine.** Two of one trio's three hosts withheld over 45% of their cores, so their leaders [left](a-starved-machine.md) for the third. Its sink then took 2.85 cores, and its queue's p90 was 237 ms. The edges refused the excess, and 133,000 effects a second went through.
- **On twelve, four fifths of the failures were at two generators,** whose hosts withheld 4.3 and 5.1 cores. They ran up to 8 s late. The other ten failed 1.1 to 2.7%. The host of half of the upstreams withheld 3.7 cores, and the proxied upstream's p99 was 2.9 s.
- **Messages are most of the cost here.** A server sent 55,000 TCP segments a second for its 12,500 effects, and spent more time in the kernel than outside it.

A third run was to time the short beat on twelve servers. It is void: the script started the upstreams late, and eleven generators gave up. The one that ran gave 12,500 effects a second to twelve servers, which used 14 cores for that, against 26 for twelve times as much.
So over half of a wide cluster's CPU belongs to rounds, and not to effects.

## The second runs

The first runs left all three questions open, so they are repeated with the later build, and with six machines for the upstreams.
The build was 79e1974c, and the upstreams' machines had 4 cores. **Six servers now carry the fleet that needed twelve, and on twelve a certificate takes less than half as long. Some effects still fail.**
Each column is one run of the whole file. No run had a violation, and some generators were over 5 ms late in each.

| | 0.7.0 on 12 servers | 6 servers | 12 servers |
|---|--:|--:|--:|
| effects confirmed a second | about 150,000 | 149,560 | 149,824 |
| effects that failed | 0.11% | 0.19% | 0.011% |
| of those, at the one generator whose host withheld half of its cores | | 99% | 85% |
| generators with no failed effect, of 12 | | 8 | 9 |
| cores that the hosts withheld from a server: mean; most | 1.4; 3.5 | 1.0; 1.8 | 1.4; 3.6 |
| a bare round trip: median; p99 | 6.7; 43 | 6.7; 46 | 5.0; 71 |
| live effects: median; p99 of the worst window | | 84; 4,450 | 58; 2,700 |
| **certificate: median; p99; the last** | 79; 664; 1,458 | **62; 347; 852** | **36; 249; 723** |
| the median, in bare round trips (the limit is about 2.3) | 11.8 | 9.3 | 7.1 |
| the p99, over the bare round trip's | 15 | 7.5 | 3.5 |
| CPU for an effect, µs: nodes; edges | 225; 183 | 111; 111 | 154; 105 |
| changes of leader | | 4 | 14 |

The runs of 0.7.0 were on another day and on other hosts, so they are no alternating pair.

### One revoke, on six servers

| step, ms | the limit | median | p90 | p99 | the last | mean in the slowest 1% |
|---|--:|--:|--:|--:|--:|--:|
| the operator is late | 0 | 0.8 | 2.2 | 9.6 | 48 | 1.1 |
| to the shard and back | 6.7 | 9.5 | 24 | 66 | 313 | 116 |
| the cut commits | 7.4 | 9.6 | 21 | 57 | 143 | 55 |
| to the sink and back | 0 | 1.6 | 8.2 | 33 | 290 | 34 |
| the fence commits | 0 | 11.2 | 25 | 76 | 171 | 88 |
| open permits settle | 0 | 8.0 | 36 | 113 | 434 | 134 |
| the leaf is made | 0.9 | 0.9 | 3.5 | 17 | 117 | 6.5 |
| shared carriers are released | 0 | 0.0 | 7.5 | 31 | 111 | 4.1 |
| the evidence commits | 0 | 9.5 | 20 | 48 | 112 | 51 |
| the certificate is signed | 0.4 | 0.4 | 0.7 | 3.2 | 14 | 1.0 |
| **all** | **15.4** | **62** | **119** | **346** | **851** | **490** |

The limit is counted [as before](where-the-time-went-at-version-7.md): the operator's round trip, one commit's with its sync, the leaf and the signing.

| when they had finished, ms | half | 90% | the last |
|---|--:|--:|--:|
| a typical revoke's partitions: fenced | 11.3 | 11.5 | 11.5 |
| the same: leaves made | 12.9 | 15.9 | 22.9 |
| the same at p99 | 96 | 144 | 175 |
| the six sinks, by the median of their revokes | 63 | 71 | 71 |
| the same by their p99 | 188 | 619 | 619 |

| a server's cores | computing | in the kernel | withheld | on the disk | idle |
|---|--:|--:|--:|--:|--:|
| six servers | 26% | 25% | 13% | 1% | 34% |
| twelve | 17% | 21% | 17% | 1% | 42% |

### Why

1. **The median is still coordination.** A commit now takes about one and a half round trips, where it took two. But the operator's trip and three commits are in series, and a permit often follows them.
2. **The tail is still the most starved machines.** The slowest 1% all waited last for one of the two sinks whose hosts withheld the most. At 1.4 and 1.8 cores they were too little worse than the others to keep from leading.
3. **A starved edge keeps its callers,** and nearly all failures are theirs. Here the generator shares that edge's machine, so the product and the rig cannot be told apart.

### The short beat

A third run had twelve servers and a beat of 4 ms on all links. It failed: the proxied upstream's host withheld 2.5 of its 4 cores, and the stand-in ran out of its 20,000 files after 27 s and stopped.
There were only 2,048 proxied callers. We take it that each call that timed out kept its connection to the upstream while its retry opened another. **So an edge can flood an API that is already slow.** This has no case yet, and we did not check whether 0.7.0 does the same.
The run has no report, since revokes rightly waited for the permits at the dead upstream.

From 20 to 80 s its servers sent 70,000 segments a second each and the nodes took 29.1 cores, against 53,000 and 23.1 with the long beat. Those are the directions that we expected, but the proxied calls' retries are in them too. **The long beat's own gain is therefore still not known.**
Its cost is: a call waited 7.0 ms for its batch at the median on twelve servers, and 3.4 on six.
