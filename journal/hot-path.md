# The client, the front and the generator under load

## The problem

Carriers used once reached 76,000 to 120,000 a second of the 150,000 wanted. An embedded external effect cost ten times an atomic one in
the front. A guard with 64 callers took about 14 ms an effect. The drill's generator used 9 µs for each effect.

Every figure here is from a 32-core AMD EPYC that other work kept at a load of 30 to 250, with the workloads cut to 8 or 10 s and to 20 or
60 carriers a root. **CPU and allocations can be compared; rates and latencies only roughly.** Three runs of one build of the proxy's
benchmark, within a minute, gave medians of 1,619, 14.2 and 5.9 ms.

## Carriers used once

The generator's six senders were 12 s late while the whole process used one core. They waited for a group's mutex, which hands itself
to one sleeper at a time once waits are long. Three changes went in together:

- A call joins a list by compare-and-swap, and the lane that will send it files the list under the lock. A table of slots replaces the map of calls.
- Narrowing and verifying searched a token from its start for each of 13 audiences. They now continue from the last.
- A parent's token costs 13 HMACs, which ran on the stream's one reader. Each 256 spawns now have a goroutine.

| | load | effects/s | live p50 | failed |
|---|--:|--:|--:|--:|
| before | 41 | 36,000 | 11.9 s | 425 |
| after | 31 | 149,400 | 25.6 ms | 0 |
| after | 26 | 148,800 | 32.1 ms | 0 |
| after | 100 | 132,000 | 511 ms | 0 |
| after | 122 | 102,000 | 748 ms | 18% |
| before | 236 | 101,000 | 2.1 s | 0 |
| after | 223 | 61,000 | 7.3 s | 39% |

The rate held only in the two quietest runs, and there the certificates' p99 was 96 and 364 ms against a limit of 40. The last two rows show a price. The
mutex slowed the generator down. Without it a starved cluster is offered the whole rate, and the retries of calls that time out add to it.

## External effects

The allocation profile showed what the CPU profile hid: about one gRPC message for every two effects. A goroutine that posts an answer
wakes the stream's writer, and Go runs the woken goroutine next, before the rest of the burst. The writer now yields once first. Effects
that begin in the same second share one context, the token is verified once, and a permit is spelt and parsed in one allocation each.

| | before | after |
|---|--:|--:|
| `BenchmarkCommit/mail/batch=256`, allocations | 52, 53 | 32, 31 |
| the same, CPU µs | 17.3, 19.3 | 14.1, 18.0 |
| all-external at 110,000/s, both builds at the same time, CPU µs | 115, 111 | 111, 98 |
| the same, effects that failed | 16%, 14% | 12%, 3% |
| all-external at 150,000/s, one after another, CPU µs | 97, 116 | 94, 90, 96, 99, 96 |
| the same, effects that failed | 2%, 0 | 26%, 7%, 19%, 0, 1% |

Copying each effect out of its batch (below) later added three allocations and removed five. Atomic services took 45 and 52 µs at 150,000/s, so the
ratio is 1.9 to 2.2; at 100,000/s it was 84 to 63. **The goal is not shown to hold.** The busiest service has a third of the traffic on one
leader, which got 0.83 of a core in a run that failed. The last row looked like a regression, which is why the builds were then run at the same time.

| tried | result |
|---|---|
| three partitions for each service | held 150,000/s, at 128 µs against 103 for atomic services |
| `GOGC=400`, since scanning the effects' stacks was 16% of that leader's time | 81 µs against 90, and 9.3 GiB against 5.7. Not kept |

What remains is the goroutine and its four waits. A guard written as callbacks would save three of them, and was not built.

## Most effects a second

- The front reads a batch of commits in place: 7 allocations for each effect became 2, and 2.2 µs became 1.7 to 1.8. Anything unusual
  goes to the general decoder, and a fuzz test holds the two equal. Whatever outlives a batch is copied out of it.
- The client writes a commit without building a message.
- The closed loop draws 32 senders at a time, step by step, so that their cache misses overlap: 6.8 µs became 5.6.

Together, with 40,000 in flight at a load of 85: the generator went from 8.9 to 5.9 µs and the nodes from 16.1 to 14.9. **1.6 million a second
was not reached**; that run gave 530,000, and one with 60,000 in flight at a load of 45 gave 1,254,000, at 13.0 µs in the nodes.
The guess that the generator's CPU was the limit is unproved: in one run the nodes
used 6 cores and the generator 2.3, while partitions fell silent for up to 450 ms. Answers are still encoded and decoded by protobuf, at
about 0.3 and 0.5 µs, and the client's sweep costs 0.5.

## The other ways in

`go test -run '^$' -bench . ./bench/interfaces`, both builds at the same time, at a load of about 125. The worst gap was the guard. The
client made a batch linger for up to 3 ms, three times for each effect, although a blocked caller can add nothing to it. Only calls with a
callback linger now.

| median, ms | callers | before | after |
|---|--:|--:|--:|
| `Commit` | 1, 8, 64, 1,024 | 1.0, 2.6, 3.1, 9.4 | 0.8, 1.5, 2.2, 8.4 |
| a guard's `Do` | 1, 8, 64, 1,024 | 2.3, 11.3, 12.7, 38 | 2.3, 5.2, 6.8, 41 |
| JSON, 64 bytes (unchanged code) | 1, 64 | 1.2, 18.9 | 1.0, 7.2 |
| JSON, 48 KiB (unchanged code) | 1, 64 | 2.1, 27 | 2.3, 31 |
| export of 1,000 rows, and of a million (unchanged code) | | 8, 8,500 | 9, 8,400 |

The leader's linger is most of what is left. One run each, with `maxLinger` in `internal/replica/pace.go` at 1.5 ms and at 0:

| | 1.5 ms | 0 |
|---|--:|--:|
| the proxy at 10,000/s, median ms | 11.0 | 5.6 |
| a guard with 64 callers, median ms | 5.1 | 3.7 |
| atomic services at 150,000/s, p99 ms | 34 | 16 |
| the same, CPU µs | 45 | 50 |

Giving the proxy's nodes 8 processors changed nothing (10.6 and 15.6 ms, against 12.4 and 9.7).

The export has [an entry of its own](ledger-export.md).

## Decoding before checking

8 MiB of empty carriers decoded to 418 MiB, with no credential. A request over 512 KiB now has its items counted first, in all three
codecs, and a node decodes only a few large requests at once. Those that wait their turn share 256 MiB, and past it are refused.
Requests larger than a client's batch get half of that, since refusing a batch ends its stream. Bytes are counted once a request is whole.
Counting them as they arrive was not chosen: a few stalled senders with no credential could then hold all the room for nothing.
