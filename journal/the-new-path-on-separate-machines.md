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
