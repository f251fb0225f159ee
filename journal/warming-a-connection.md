# A connection's memory is fetched before it is used

## The problem

In a profile of `real-fleet`, an edge and the generator spent about a sixth of their time in functions that do almost nothing, such as TLS's `Overhead` and the wrappers' `Read`.
Each was the first to touch another object of a connection. Ten thousand connections do not fit in the cache, and a call goes down a chain of some twenty pointers, so the misses came one after the other.

## The options

| option | result |
|---|---|
| TLS records of our own, with all of a connection's state in one object | A prototype saved 8 µs of 50. It needs crypto/tls's private keys, and [was ruled out](edge-loops.md) |
| Fewer wrappers | It leaves the half that is inside crypto/tls |
| Plain loads ahead of time, as the ledger does | They would be data races, since another goroutine may be writing the connection |
| **Prefetch instructions, from a list of addresses that is made once** | It reads nothing, so it needs no lock, and a wrong address is harmless |

`base/warm` finds the addresses of TLS's keys by their fields' names. It only takes addresses, and finds nothing if a release of Go has other names. A test then fails.
A loop starts the fetch before its system call, and an answer starts it when it is queued. Only amd64 has the instructions so far.

## What it gained

These are alternating runs of a 16 s copy of `real-fleet`, with 20,000 roots and 80,000 effects a second, on a 32-core machine that ran nothing else.
The generator also got huge pages and edge-triggered events in this step, and its three changes were not timed apart.

| cores | before | after |
|---|--:|--:|
| three edges | 6.52, 6.50, 6.34 | 5.90, 5.80, 5.87 |
| the generator | 6.33, 6.61, 6.58 | 5.60, 5.87, 5.95 |
| live p50, ms | 60, 40, 36 | 36, 30, 30 |

An earlier set of runs had shown the generator's gain and none for the edges: 6.23 and 6.06 cores before, and 6.27, 6.63 and 6.19 after. The host withheld cores in two of those three, and a third run of the old build collapsed when it withheld eleven.
The profiles decide between the two sets. Outside the kernel an edge had 13,400 samples before and 11,000 after, and the small functions had left the top of the list.

The servers' CPU for an effect did not fall, at 191 to 204 µs before and 190 to 200 after. The nodes and upstreams took what the edges had freed, since quicker edges send smaller batches.
