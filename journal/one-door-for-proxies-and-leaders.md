# Proxied calls at the door, and a share for each leader

Proxied calls queue for an overloaded edge without a bound, so their callers time out and reconnect. [A patch](../experiments/one-door/door.patch) has the door refuse them by the wait ahead of them.

These runs had 8 cores of a shared, noisy machine, with the servers on four. The 2,000 callers offered 6,000 effects a second, and 26,000 more for 7 s.

| design | failed effects, in thousands of 303 | proxied attempts that timed out or found no connection, in thousands |
|---|---|---|
| before | 64, 42, 29, 17 | 100, 90, 82, 70 |
| the door, with 8 proxied calls in a round | 51, 86 | 2.1, 1.5, and about 50 refused |
| **with 16** | 68, 70, 29 | 0.9, 0.6, 0.4, and 7 to 11 refused |
| with 32 | 67 | 0 |
| with 8, and a crowd from 256 batches | 102 | 0.2 |

**Proxied calls get through, but more effects fail in all.** We think that their collapse had left the cores to cheaper calls.

With 300 ms more at one sink and 18,000 effects a second, a share for each leader cut the spawns that failed at the door from 248 to 46, in one run each.
It did not lower the total, which went from 3,535 to 4,042. Many of those callers had no free connection left.

Neither change lowered the failures, so both were left out. The next thing to try is the patch on 32 quiet cores, with each call weighed by its cost.
