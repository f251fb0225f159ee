# The runners write to peers themselves

## The problem

A runner queued its frames, woke each link's goroutine, and went on to sync the log. A goroutine that is woken waits on its waker's processor until another thread takes it, so an append left late, just when the leader's own sync should have run beside the followers'.
A prototype gained 0.25, 0.58 and 0.17 ms of a light certificate's median. Less timer slack for the workers, the first suspect, had gained 0.34, -0.02 and 0.01.

## The design

A flush encrypts a link's queue and makes one write that cannot block. The link's goroutine takes over if the queue has more than 64 KiB, if the socket does not take everything, or if the link is dialling or busy. So a slow peer costs a runner at most one refused write.

## Its gain

These are two runs of lone calls, in which the designs took turns of 200 ms (`experiments/one-sync/turns.py`). The log still had its two syncs in a row.

| who writes | a commit's median, ms | a certificate's median, ms | the nodes' CPU for a round of calls, ms |
|---|---|---|---|
| the link's goroutine | 2.26, 2.59 | 6.85, 7.55 | 27.6, 30.3 |
| the runner | 2.32, 2.46 | 6.40, 7.14 | 24.9, 27.8 |

With [one wait for each commit](one-wait-for-each-commit.md), three more runs gave these.

| who writes | a commit's median, ms | a certificate's median, ms | the nodes' CPU for a round of calls, ms |
|---|---|---|---|
| the link's goroutine | 1.81, 2.07, 2.17 | 5.52, 6.55, 6.49 | 19.7, 19.7, 22.6 |
| the runner | 1.73, 1.78, 1.93 | 5.27, 5.73, 5.76 | 18.1, 18.3, 20.2 |

On crowded cores the gain is within the noise. Three whole drills at 16,000 effects a second gave certificates' medians of 24, 29 and 20 ms with the goroutine, and 21, 27 and 20 with the runner. Two earlier pairs went the other way, 33 and 41 against 38 and 57.

## A paused peer

A second reader sent effects of 50 kB to a leader on tmpfs, one at a time, for 12 s in each state. The slowest took 20 ms with every member running, 14 ms with a follower paused, and 30 ms with a follower that ran for 20 ms in each second. All 12,725 were in the ledger.
