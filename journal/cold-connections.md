# Can an edge's cost be halved without changing its design?

## The problem

Under `real-fleet` at 80,000 effects a second on 32 cores, an effect costs the three edges 75 µs, and the generator 77. We wanted to halve both. **Nothing that we tried did, and no change to an edge was kept.**

## The profile

An effect is one and a half calls, and nearly every call has a read and a write of its own. These are the edges' shares at commit cb595250. The last three rows overlap the others.

| | % |
|---|--:|
| taking the nodes' answers and writing them to callers | 32 |
| the loops, which read calls and queue them for the nodes | 32 |
| proxied calls | 23 |
| writing batches to the nodes | 9 |
| *system calls* | 39 |
| *allocation* | 5 |
| *Go's scheduler* | 2 |

**The system calls alone are 29 µs of the 37 that half would allow.** So all the other code would have to become five times cheaper.
In a profile of the kernel, about half of a write was loopback's delivery to the receiver. An edge whose callers are on other machines pays for its network card in place of that.

Much of the remaining time is in functions that do almost nothing, such as a lock that nobody holds or a method that returns a field. We took that for cache misses, since an edge has thousands of connections and each is used rarely.

## What we tried

Each run is a 10 s cut with 6,000 callers, on 8 cores of a shared machine, and its generator was late. The three edges of one run had **different programs,** so that all met the same noise.
Three edges with the same program differed by up to 5%. The first run had 16,000 effects a second, and the others 12,000.

| each change by itself | CPU against the unchanged edge of the same run |
|---|--:|
| prefetch a connection's TLS state and keys before each read and write | +4%, +3%, +2% |
| `recvfrom` and `sendto` that bypass Go's scheduler and the kernel's layer for files | -2%, 0%, -4% |
| a build guided by the profiles of all processes | +7%, +13% |

The prefetch was our main hope, and we had estimated a gain of 12%. It is asked for just before the memory is needed, and again for a read that finds nothing. We did not try to fetch one connection ahead.
The direct system calls may gain 2%, which is within the noise. They would also hide from the race detector that a read follows its write.

Huge pages for the generator were tried in three pairs of runs side by side. An effect cost it 102, 69 and 67 µs with them, and 76, 71 and 74 without.
The generator keeps an untouched block to pace its collector. `tuning.UseHugePages` counts that block as heap, and touches as much memory again, which may explain the first run.

The patches are in [experiments/cold-connections](../experiments/cold-connections).

## The ways through an edge

`bench/interfaces/through-an-edge` times them all. These are single runs on the shared machine, with no cores of their own.

| | measured | goal |
|---|--:|--:|
| proxied calls for each second of an edge's CPU: 512 callers; 3,000 callers | 6,780; 7,450 | 7,000 |
| the same at 8,000 calls a second | 5,120 | 7,000 |
| one Go client with 25,000 calls a second, µs a call | 9 | 50 |
| 500 Go clients with 50 calls a second each | 67 | 50 |

Python and TypeScript cost about [what they did before](sdks-through-an-edge.md).

## What to try next

- Only fewer packets can remove the largest part. A caller that sends several calls in one message pays for one read and one write.
- net/http's server is about 5% of an edge's CPU besides its reads and writes. That bounds what porting the proxy off it would gain under `real-fleet`.
- Three small costs remain: parsing each hot JSON call's head takes 1.7%, scanning a body as a form 0.8%, and unescaping a URL to look for tokens 0.6%.
