# The revoke of a finished run is patient

## The problem

A fleet ends some hundreds of runs a second, and each `Finish` was an operator's revoke in all but name. At each of the root's twelve partitions it took a delivery,
an entry with a hurried sync, and an Ed25519 signature. The shard then took an entry for the evidence, and the certificate was read and signed by a call of its own.
An earlier measurement, in a closed loop on a slower machine, put that at 5 to 7 ms of CPU. The leaves also stood in the one queue that operators' revokes use.
With more than eight waiting there, an operator's leaves no longer came back with the confirmation.

## The design

`authority/patience.go` has it. Nothing in a log or a message changes, so it needs no version.

- The fence travels by the rule that grants already had: at once on an idle link, and otherwise with the next delivery, within 80 ms.
- The leaves have a queue of their own, which every link fetches at the same four moments of each second. So a batch shares one signature, and a root's leaves arrive together.
- The evidence has a window of its own, with one command under way.
- A revoke, a request for the certificate, or another root's release of one of its carriers ends the patience.
- The background signer reads up to 32 roots in a call.

A root with a shared carrier is never patient, since an operator's revoke of another root may wait for its release. Nor is a root that expired, whose agent may be running wild, or one that a new leader inherits.

| other option | why not |
|---|---|
| Hold fences for 250 ms, as the prototype did | An agent waits for its `Finish`, and a partition's view counts only once its feed is applied. The shortest lease is 200 ms. Most of the gain is in the leaves, which can wait without either cost |
| Sign no certificate until somebody asks | Restore points and the retirement of a key wait for the signature |
| One signature for many certificates | The envelope would no longer be plain DSSE. [Packing the manifest](packed-certificates.md) halves the cost of each instead |

**A flaw found on the way.** A fetch of leaves that brought nothing made its link wait 25 ms, and fences waited with it. Hurrying a root whose leaf is being made causes just such a fetch. Fetches now have a delay of their own.

## What it gains by itself

All runs are on 8 cores of a shared machine whose other cores were busy, in alternation. The drill had 4,000 roots of 100 carriers, 12 services, and 30,000 one-shot effects a second, so 300 runs finished each second.

| | before | patient |
|---|---|---|
| CPU for an effect, µs | 155, 139 | 146, 140 |
| the same, with 85 revokes a second | 175, 162, 164 | 168, 157, 157 |
| those revokes' certificate p99, ms | 34, 43, 50 | 41, 34, 43 |
| `Finish` p99 beside them, ms | 25, 32, 42 | 93, 91, 95 |
| CPU for an effect in a closed loop, µs | 78, 72 | 72, 79 |

With packed certificates as well, the first row was 144 and 148, and the last 65 and 69.

**The gain is small, and near the noise.** Over the seven pairs it averages 4 µs for an effect, which is 0.4 ms for each finished run, and two pairs went the other way.
The guess of 5 to 7 ms did not hold here: one pair of runs with and without any ends differed by only about 0.8 ms for each, of which the certificate was 0.5.
The price is that a busy shard answers `Finish` up to 80 ms later. The change is kept because operators' revokes no longer share a queue with finished runs, however many those are.

