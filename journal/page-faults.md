# Page faults

## The problem

With three partitions for each service, the storm cost 13 µs an effect more than with one. A profile gave page faults a tenth of the sinks' CPU: 15.5 of 150 s.
They showed as time in whatever code first wrote to new memory. In a virtual machine the host must back the page too, and the first touch of a huge page took 5 ms or more.
A group allocates the most, so it was usually a round that stalled.

## The options

| | result |
|---|---|
| No huge pages | 46 µs an effect against 40. Each fault is short, but there are 512 times as many, and every miss costs more |
| Collect less often (`GOGC=300`) | 62 µs against 55, on a busier host. The heap grows further, so it faults more |
| Allocate less | Kept. All nodes allocated 16.2 GB in 20 s, and the sinks 10.8 GB in 18 s once the front reused its memory. [One round for each node](one-round-for-each-node.md) has each step |
| Touch the whole heap at the start | Not built. A quiet node would hold gigabytes |
| A goroutine touches the pages that the heap will grow into next | Kept |

The last costs the same CPU, but not in a round. Its gain in the tail is not established: a certificate's p99 was 52 ms against 58, and runs differ by more than that.

## What failed

The first version read the heap's size while the blocks that mark huge pages were still being given back. On a busy host it took those for the heap, and touched up to 16 GiB.
It spoiled a set of drawn runs before anyone saw the resident size. Since ae406ab, touching begins after the blocks are released.
