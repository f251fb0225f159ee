# The certificate's second format

## The problem

Three faults were reproduced on a running cluster of the first release. An export with an edited `operation`, `timeMs`, `result` or
`externalRef` verified. An upstream's answer, secrets included, was in every export. And three GETs that got 404 were certified as three effects.

The format was also large. Each leaf spelled out a carrier's id and a 32-byte digest for every carrier that had acted, so 300 carriers at 12
services took 464 kB as a certificate and 226 kB in each replica of the shard. All of that crossed the network and the log before the acknowledgement.

## Before and after

Times are medians of three runs of the same benchmarks at bbd4787 and at 7b2b50c, alternately, on a 32-core AMD EPYC VM whose load average
was 90 to 130. The ratios mean more than the times. Sizes are exact.

| | first | second | from |
|---|--:|--:|---|
| certificate: 300 carriers, each with an effect at 12 services | 463,753 B | 88,889 B | `TestThreeHundredCarriersAtTwelveServicesLeaveLittleEvidence` |
| the shard's keys and values for that root | 225,723 B | 14,524 B | the same |
| a leaf with no rows, in a delivery of 32 | 26 µs, 106 B | 6.5 µs, 311 B | `BenchmarkLeaves` |
| a leaf of 300 carriers, with 300 rows still to hash | 483 µs, 16,502 B | 196 µs, 694 B | the same |
| issue: 300 carriers that never acted | 1.08 ms | 0.97 ms | `BenchmarkIssue` |
| issue: 300 carriers, 3,600 counts | 5.8 ms | 1.3 ms | the same |
| issue: 10,000 carriers, 10,000 counts | 37 ms | 25 ms | the same |
| verify: 300 carriers, 3,600 counts | 7.3 ms | 3.0 ms | `BenchmarkVerify` |

An empty leaf got larger, by its proof. No storm was timed: the machine was too busy for a latency to mean anything.

## One digest, and how it runs

| for one row (`BenchmarkRivalDigests`, median of three) | |
|---|--:|
| the first format: a chain for each carrier, over four fields | 145 ns |
| one chain for the leaf, over every field | 152 ns |
| **one running SHA-256 for the leaf, over every field** | 66 ns |

A chain hashes the last digest and the padding again for each row, which makes two blocks. A running hash pays only for the row's own bytes,
about 65. Its price is that a checkpoint stores the hash's inner state, in the encoding that Go's `hash` package promises to go on reading.

Rows are still hashed lazily: by a checkpoint, off the partition's goroutine, or by the leader when a leaf is wanted. Only a root with 4,096 rows
since the last checkpoint is hashed as it goes. So the leaf above is not yet a plain copy of state: in its profile, reading and summing the rows is
four fifths. Summing every row as it is applied would move that work to every replica and every root, revoked or not. That was not built.

One digest cannot say *which* row of an export was changed, where the first format named the carrier. Counts still name the carrier of a row that is
added or has another outcome.

## Old rows

Every old row is still stored, so the new digest could have covered them too. But a root's stored tallies exist so that a revoke never reads its
whole history, and hashing it again would have put an unbounded read on that path. Old rows keep their chains. The ledger stores the last sequence
that version 1 appended, one leaf may have both kinds, and `verify` counts the old rows apart and names the fields that it did not check.

## Counts

A leaf has a bitmap of ordinals, and a packed list of numbers for each outcome that occurred. That is 340 bytes for 300 carriers.

What is left of the certificate is mostly the carriers' own JSON: 60 kB of the 83. It repeats the root's id in each `id` and `parent`, so the goal of
100 kB holds for ids of up to about 28 bytes, and a 36-byte id gives 107 kB. So does a read and a refusal for every carrier at every service. Leaving out an empty
`reboundTo`, an empty `why` and a `scope` of 0 would save about 14 kB. They stayed, because readers of the first format expect them.

A declaration is counted by service and outcome, not by carrier: declared reads would otherwise add an entry for each of 3,600 pairs.
A person's note is listed with its carrier, up to 100 notes in a leaf.

## Storing the signature

DSSE signs the whole payload, so signing needs a rendered certificate, which is too slow for the shard's goroutine. Three places were weighed, and the third built:

- In the entry that makes the revoke final. That puts rendering on the acknowledgement's path.
- Before the certificate is first returned. That adds a commit to every certificate's latency.
- **Afterwards.** The evidence names its key and Ed25519 is deterministic, so every node gives the same bytes meanwhile. Fronts send signatures once a second,
  and the leading node signs those that nobody asked for. The shard counts the certificates that still need each key, and retiring a key waits for that count.

The first version of the list of unsigned certificates paged through their table. A table's scan sorts all its writes since the last checkpoint, so after a revoke of
36,000 roots each page would have sorted 36,000 keys on the shard's goroutine. That was seen in the code, before any run. The leader now keeps a queue.

## Amendments

An amendment in the leaf would make a closed leaf change. It is signed apart, by the same service, so the authority alone still cannot turn an unknown
outcome into a settled one. The front *pulls* amendments when a certificate with an unknown outcome is asked for. A push from the partition could be lost,
and would need its own retries. Two fronts may sign rival revisions, so one is handed out only after the shard has stored it, and the first stored stands.
The simulator races two fronts, and the mutant `replaced-revision` shows that it notices.

## Wrong guesses

- The export's row type left out `amends`, which no exported row has. The API's JSON spells empty fields, so a list saved from `ListAcceptances` no longer verified.
  The test on the release's own data found it.
- With small leaves, the rule that split evidence into entries let a small leaf and a 2.7 MB one share an entry, because it looked at the entry's size before adding the leaf.
  It also counted only the leaf's body, and not the open permits beside it.
