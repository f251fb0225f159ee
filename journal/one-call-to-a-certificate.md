# One call gives the acknowledgement and the certificate

## The problem

An operator called `Revoke`, and then `GetCertificate`, which cost a second round trip. A bulk `Revoke` answered only once its slowest root was acknowledged, so no certificate could be asked for until then.

## The design

`RevokeAndCertify` runs the code of `Revoke` with a listener. Shards answer as soon as one root of a request is acknowledged. The node sends those states, and queues their roots for the code of `StreamCertificates`.
No rule of the protocol changes.

The Go client makes one attempt at the stream. If the node is silent for 375 ms, stops, or is of an earlier release, the client goes on with `Revoke` and `Certificates`, which already know how to find another node.

**What went wrong first.** A stream whose wait was over still sent the certificates that it owed, before it said `PENDING`. The caller could not ask about the other roots meanwhile,
so in a mass revoke the last acknowledgements came half a second late. A pending stream now ends at once.

## Figures

All runs are on 8 cores of a shared machine whose load changed from minute to minute, in ms. The first table is of a storm with 50,000 effects and 67 revokes a second. Each cell has two runs, in alternation.

| | acknowledged, p50 | certified, p50 | the difference | certified, p99 |
|---|---|---|---|---|
| two calls | 9.8, 8.5 | 12.7, 11.0 | 2.9, 2.5 | 33, 28 |
| and [packed](packed-certificates.md) | 13.5, 8.1 | 16.4, 9.9 | 2.9, 1.9 | 51, 25 |
| and one call | 20.9, 7.4 | 25.1, 9.0 | 4.2, 1.6 | 119, 27 |

In the first series the acknowledgement, which neither change touches, doubled with the machine's load. By the second series alone, packing saves 0.6 ms and the single call 0.3.
**Over four fifths of a revoke's time now come before the acknowledgement**: the cut's commit, the slowest fence's commit, and open permits. [Early holds](a-shorter-revoke.md) are the next step.

The second table is of 12,000 roots at once, with 100 carriers and 12 services each.

| | acknowledged, p50 | p99 | certified, p99 |
|---|---|---|---|
| two calls, not packed | 339 | 484 | 1,800 |
| two calls | 713, 385, 352 | 919, 680, 882 | 2,210, 2,230, 2,010 |
| one call, with the flaw above | 443, 303, 267, 249 | 895, 1,060, 1,050, 1,070 | 2,000, 2,630, 1,900, 2,050 |
| one call | 397, 243 | 759, 501 | 2,520, 1,910 |

**No gain shows for a mass revoke.** The cores are shared by six nodes, so each authority node makes one certificate at a time, at 0.18 ms each. That is a third of the authority's CPU, and applying cuts and evidence is a fifth.

A stream's node makes all of its certificates. One call for 36,000 roots with a label was acknowledged in 1.4 s and certified in 7.0.
The earlier code took 1.4 and 6.2 s with its larger certificates, since `Certificates` asks each shard's leader. So the command line uses the stream only for small sets.

## What a second reading found

- **The new Go client never sent its deadline in a frame.** A stream with one second's deadline ended as `OUTCOME_UNKNOWN`, and so did a plain `Revoke`, which 0.5.0 answered with `PENDING` and its states. The frame had the field, and only the server used it.
- After a broken stream, the client began the whole wait again: a wait of 3 s took 5.7. Every epoch also waited for the slowest, up to that whole wait. The client now asks for a second at a time, until the first wait is over.
- An error that would list over 50,000 epochs leaves out the acknowledged ones. So after a broken stream, such a revoke by label could end as `FORCED` with their certificates missing. It now ends as `PENDING`.
- The drill had become easier. It looked for a provisional certificate after an acknowledgement in one order of 16, and ignored a fetch that failed. It again checks the first root of every call, and reports failures.
  The figures above are from before that, so each of their orders made one certificate fewer. A certificate's time is still taken when its bytes have arrived.

These found nothing: a forced revoke, a key that is revoked midway, a closed client, a cluster that is killed midway, and a leader that is killed or paused after the first of 400 acknowledgements.
