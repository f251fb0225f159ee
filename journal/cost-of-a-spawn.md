# What a named spawn costs, and why its MAC stays

## The problem

A fleet makes about 75,000 spawns a second, each for one carrier with twelve services. By difference, an earlier measurement on a slower machine gave 32 to 41 µs of CPU for each, against a floor of 6.

## The profile

These are the authority's three nodes, with one-shot effects and no root ending, on 8 cores of a shared machine. Each column is one run, in µs for a spawn.

| | 40,000 a second | closed loop, 133,000 a second |
|---|--:|--:|
| check the parent's 13 MACs | 5.0 | 2.9 |
| mint the child's 13 | 4.5 | 3.1 |
| decode the call | 1.9 | 0.7 |
| the leader plans the birth | 1.9 | 1.0 |
| three applies, with decoding the entry | 6.3 | 3.0 |
| the rest: the log, the network, Raft, waking threads and the collector | 31 | 6.3 |
| **all** | **50** | **17** |

The second run also has the change below. The guess that the tokens and the store were the cost was half wrong. The store hardly shows.
At a fixed rate, most of the cost belongs to each round and each message, and so does not grow with the rate.

## The MAC

| for 36 bytes of claims | ns, two runs | verdict |
|---|--:|---|
| HMAC-SHA256 | 174, 194 | kept |
| AES-CMAC, from Tink | 115, 113 | It would save under 2 µs of a spawn, and allocate 26 times. That does not pay for a second format of tokens |
| keyed BLAKE2s, from x/crypto | 439, 441 | slower |
| SipHash with 128 bits | 28, 26 | It would save 4 µs, which is 0.3 of a core for that fleet. No standard covers it, and a token's safety is not worth that |

A keyring now remembers which key followed which, and so skips a map lookup for each MAC. `BenchmarkSpawn` in `token` went from 6.0 and 5.8 µs to 5.5 and 5.6. In the first profile, those lookups took 1.4 µs.

## What is left

**The floor is missed.** These would come next, with estimates from the closed loop.

| change | saves, µs | cost |
|---|--:|---|
| One more tag over a whole token, so that a parent that was not narrowed needs one check in place of 13 | 2 | a new format |
| Births packed into one field of the entry | 0.6 | a new format |
| Longer rounds at the authority | up to half of "the rest", at a fixed rate | a millisecond or more for each spawn |
