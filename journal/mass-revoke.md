# A mass revoke, and a steady sweep

**Problem.** 36,000 roots at once were acknowledged in 3.4 s and certified in 13. With 400,000 roots and 400 revokes a second, certificates took over a minute.
A spike put timestamps on each root's phases, and found four causes at the authority.

| cause | change |
|---|---|
| Leaves gave way to acknowledgements at a fixed rate, which a sweep outruns | They give way for a bounded *time*, 1.5 s, at any rate |
| Rebinds shared the cuts' queues, and cost 2.4 of the 3.4 s | A rebind costs nothing until its turn. While cuts pile up, 64 carriers go to each shard every 50 ms |
| A root's dozen leaves were a hundred objects on each replica | Leaves with nothing that the shard must know are one string of bytes |
| Each certificate was a call, and the calls all waited for late roots | `StreamCertificates` sends them as they become final |

The price of the second is that fewer racing rebinds win. Rebind first, and wait for the answer.

A certificate's carriers are now spelled by hand, which a fuzz test holds against the JSON package. That took JSON from a quarter of issuing one to a sixth.
A third is the signature's two passes of SHA-512, which the format fixes.

## Figures

Each is one run with timestamps compiled in, on 18 of a machine's 32 virtual cores, while builds and tests kept the others busy. That is too few for these workloads,
so the runs of 36,000 roots had 40,000 effects a second in place of 150,000. No effect failed in any. Times are p99.

| | acknowledged | certified |
|---|--:|--:|
| 400,000 roots, 400 revokes a second for 30 s, 150,000 effects a second | 30 ms | 34 ms |
| 36,000 at once, where leaves never give way | 7.5 s | 8.9 s |
| **the same, where they give way** | **1.9 s** | **8.1 s** |
| with no rebinds, where leaves never give way | 2.0 s | 5.8 s |
| **the same, where they give way** | **1.2 s** | **5.7 s** |

Two later runs of the bold row with rebinds, on a busier machine, took 1.8 and 9.8 s, and with 20,000 effects a second 2.2 and 7.6 s. In the first, shards handed their leadership over seven times.
On 32 quiet cores, with 150,000 effects a second, a748640 took 4.2 and 7.8 s for all roots. In that version leaves never give way.

The rows where leaves never give way also had a window of 1 MiB for evidence, and the fixed timeouts described below.

**The goals for 36,000 roots, 1 s and 4 s, or 0.5 s and 3 s with no rebinds, are missed here.** The cores were full: a shard's goroutine was awake all of the time, and
ran for about a fifth of it. Alone, its work for one root is 18 µs until the acknowledgement and 46 in all (`BenchmarkMassRevoke`), or 0.4 s for a shard's 9,000.
The certificates need about 20 core-seconds.

### It is still unstable

On 32 quiet cores, two later versions took 11.9 and 10.8 s to acknowledge all roots, and failed some effects. Both had changes of leader, which the run of 4.2 s did not.
We guessed that leaves stop giving way too soon, and ran 1.5 s beside 6 s, on 16 cores each and one disk. The first took 5.9 s with 6 changes of leader, and the second 13.7 s with 17.
So the longer wait was not kept. A run on 18 cores with no change of leader took 2.3 s.

The time follows the changes of leader, and the logs suggest that they are handovers. A leader hands over when one write of its log takes 300 ms, which a full machine may cause
with a healthy disk. We have not confirmed that, and it is the next thing to measure.

## Wrong guesses

- **That the mass mode could simply go,** once leaves were made off the partitions' goroutines (79d4045 is without it). Replies with leaves go ahead of requests in a shard's mailbox. So the
  shards' questions to each other about holders timed out and were asked again, and roots that had drained after 1.9 s were acknowledged after 7.
  An answer could also grow too old before a busy leader came to use it. Timeouts now grow with a call's size, and an answer is always used once.
- **That cheaper evidence would allow a wider window for it.** With 1 MiB, two shards changed their leaders, as they had in the spike. It stays at 512 KiB. One
  run with that size also had a change of leader, before leaves gave way.

## Left as it is

- The manifest is still hashed in the cut's entry, on the shard's goroutine: 4 µs for 300 carriers. Hashing elsewhere would put a step between the cut and its fences.
- **A mass revoke still reads the store on the shards' goroutines,** for up to 13% of a leader's time. A count by caller in one run, over all twelve replicas, found:
  21,000 manifests of final roots for late spawns (2.1 s), 14,000 rows of unfinished evidence that had left their cache of 2 MiB (1.7 s),
  and 10,000 look-ups of revisions (0.3 s). The first wants a read ahead, and the second a cache that keeps what is not final. Late rebinds read 5,000 manifests (1.3 s), and no longer need one to be refused.
- The spike's own base64, its reused envelopes and its codec that copies a reply once were not taken. Each saves a few percent, with code that a library should own.
