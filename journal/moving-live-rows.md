# A live root's old rows move to the archive

## Problem

Rows left the nodes only with their root. A root that lives for a month kept about 61 bytes on each disk, and 2 in memory, for every effect.
At 150,000 effects a second that is 790 GB a day, by estimate, and the filters overflow within three hours. A new key then cost 11 to 22 times the CPU.

A live carrier's key can start an effect, so a mistake here repeats one. Arbitrary keys cannot be told apart for ever in bounded space, but keys that carry their time can.

## Design

A root's oldest rows move as *spans* of consecutive sequences, whatever their keys. A span is packed and [indexed](archive-index.md) by the code that packs an ended root.
Only the fingerprints differ. A *timely* row, whose key's stamp is close to its own time, has its fingerprint in runs of their own, and those are deleted. Any other row keeps its fingerprint.
A key needs the archive only if its stamp lies among those that moved, or if its fingerprint matches. [model/move.pml](../model/move.pml) has the rules, and seven mutants.

These choices were weighed on paper. Only the first of each pair was built.

| question | chosen | the other, and why not |
|---|---|---|
| Which rows move? | All up to a sequence | Those with stamps up to a time. Chunks would be rewritten, exports would merge two sources, and one key's rows would have to move together |
| How does a stamp lead to a row? | Each span has an index, and a range of stamps | One tree by stamp. Each move would read and rewrite the pages that its stragglers touch, and one lost page would stop that root's moves for good |
| Far stamps | They count as plain keys | Refusing them breaks keys that work today. Believing them lets one key widen a span to all times, so every fresh key would need the store |
| What does `Apply` know of moved rows? | What the entry brings, with the sum of the roots' moved sequences | Holding operations back while a move is under way. Settlements are not screened at their turn, and must never wait |
| The key of upstreams' answers | Random for each root, and only in the partition's state | One derived from the signing key. Rotation would have to keep old keys, and a leaked one would open the archive. The nodes had these answers in plain text anyway |
| A stop's leaf, whose digest covers only its carriers' rows | The leader reads their moved rows | A digest for each carrier costs every effect, and changes the certificate. A digest of the unmoved rows alone would change with each move |

## Figures

`experiments/age` sends 130,000 effects a second under 24 roots of 300 carriers, at one partition. Rows moved after 1 s. It ran on 8 cores of a shared and very crowded machine, with its files in memory.
Each figure is the mean over a tenth of the run. CPU is that of three nodes together.

| millions of rows | 0.9 | 1.8 | 2.7 | 3.6 | 4.6 | 5.5 | 6.4 | 7.3 | 8.2 | 9.1 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| **store, MB:** rows stay | 14 | 62 | 120 | 154 | 210 | 278 | 337 | 319 | 382 | 484 |
| stamped keys | 13 | 48 | 74 | 36 | 68 | 95 | 49 | 60 | 87 | 68 |
| plain keys | 17 | 61 | 97 | 64 | 117 | 155 | 147 | 140 | 186 | 232 |
| **memory, MB:** rows stay | 431 | 722 | 719 | 796 | 842 | 826 | 916 | 1,031 | 878 | 1,038 |
| stamped keys | 412 | 700 | 614 | 578 | 583 | 610 | 582 | 570 | 629 | 650 |
| plain keys | 405 | 612 | 592 | 622 | 745 | 650 | 746 | 692 | 690 | 703 |
| **CPU for an effect, µs:** rows stay | 14.1 | 14.2 | 13.9 | 16.3 | 14.7 | 15.8 | 18.2 | 14.0 | 15.2 | 17.4 |
| stamped keys | 16.0 | 14.5 | 15.6 | 15.9 | 15.0 | 14.6 | 15.6 | 14.4 | 12.2 | 16.2 |
| plain keys | 15.7 | 17.4 | 17.5 | 18.7 | 17.4 | 16.2 | 18.1 | 20.4 | 17.3 | 19.2 |

The first tenth is before the caches have filled and most rows are stored. After that the store with stamped keys swings between 36 and 95 MB, as Pebble gives space back in steps.
A run this short cannot show a ratio of 1.2 through that swing. The ledger's own keys and values can: with 100,000 rows kept, they took 9.00 MB at 400,000 stamped rows, and 9.04 MB at 4 million.
With plain keys they took 11.4 and 44.7 MB, which is 9.2 bytes a row. The files grew by about twice that.

The stamped runs had 2 MiB for the ledger, so their history was twelve times what the filters cover. That costs nothing even when the rows stay, because a fresh stamp skips every run of older ones.
The plain run had 256 MiB. With 2 MiB, plain keys went from 14.5 to 67 µs by 2.4 million rows, so they still need their filters.

Other runs were worse. On the shared disk, a stamped run at 60,000 a second kept its pace after a slow start, and two runs at 110,000 stalled. In the plain one, 16,759 effects failed during a stall of about 25 s.
Two runs at a low priority got a seventh to two fifths of their rate, and up to 2% of their effects failed. A stamped run printed nothing in 100 s while the disk was saturated.
One in memory fell to a third of its rate halfway, with the same CPU for an effect. Its repetition, which is in the table, did not. The cause was not found.

## Wrong guesses

- A checkpoint with no new rows was skipped, so it dropped a move of an idle root, and the directory then disagreed with memory. The ledger's random test missed it, and the simulator's fifth seed lost all three replicas to it.
  The test now compares the stored head too.
- The model first let its mutant `STALE_FINDING` live, which suggested that `Apply` needs no check. It lacked the operations that are screened on arrival and then wait for their turn, such as giving up a permit.
- The study said that leaves never read the archive. That holds for a root's and a seal's, and not for a stop's.

## A revoke waited for the store

At first a partition made no leaf of a stop until it had read the moved rows. A fence that meets an open permit, or a root with an `unknown` outcome, is not confirmed, so that stop's acknowledgement waited too.
So did the release of its rebound carriers, and with it **the revoke of any other root that held one.** With a lost pack, that revoke would never have ended.

| option | verdict |
|---|---|
| Send the late confirmation without a leaf | It covers no `unknown` outcome, lost message or change of leader |
| An *interim* leaf, with the open permits and the carriers in doubt from the stored tallies, and nothing signed | Chosen. It is enough for releases and the acknowledgement, and never makes the evidence final |

An interim leaf may replace a signed one that had more open permits, so no provisional certificate is given while the evidence has one.
The shard asks again twice a second, which adds up to half a second to such a stop's certificate. internal/core/sink/stopsums_test.go has the cases. No Spin model has interim leaves.

## What a second reading tried

Two drills of 90 s had 60% stamped keys, 10% replays up to 30 s late, stops, rebinds and an outage of the archive. A node was killed, paused and wiped, all were killed at once, and the cluster was restored.
The first audited 357,413 rows, but its partitions wrote only 15 packs, since a root is due only by its last checkpoint.
So the second ran a build that checkpoints at each pass, with extents of 64 KiB. It audited 132,830 rows, with 122 packs, 55 stops, 16,463 sealed carriers and 53 changes of leader.
Neither found a violation. The machine was so crowded that a quarter of the second's effects failed, and neither says anything of speed.

Against SeaweedFS, 6,000 keys of both kinds gave the same receipts after they had moved, and after their root had left.
Reading found no fault in moves beside admissions, settlements and amendments, beside an ended root's packing or a full sweep, or in the three SDKs' keys.

## Calls that have no key

The proxy and the MCP gateway gave such a call 26 random characters. So each left a fingerprint for the life of its root, though its agent had no key to send again, and no way to avoid that.
They now give it a UUIDv7 of the present, which is ten bytes longer. The rule against using the present does not apply, since no second attempt derives this key.
By the figures above, that saves 9 bytes on each disk and 2 in memory for each such call. It was not measured by itself.

A proxy whose clock is over an hour slow now makes these calls read the archive, under a root whose rows have moved. They then get `UNAVAILABLE` while the store is down.

## Why a sealed carrier's fingerprints stay

Two ways to drop them by the spans' own indexes were worked out on paper. Neither was built.

| option | why not |
|---|---|
| A move drops the fingerprints of the carriers that are sealed by then | A root's first seal takes 5,000 carriers, and each later one 2,048. Below about one job a second, most rows have moved before their seal |
| Each entry has its ordinal, and any merge drops those that are moved and sealed | It drops them all, for up to three more bytes in each entry. But it shares the fault below |

Without a fingerprint, a replay must read a page of each span that may have its carrier. One long-lived parent stretches every span's range of ordinals back to 1, and a carrier that acted for a month really is in 720 spans.
That many reads made replays of an archived root [fail for good](archive-index.md). So these fingerprints need an index of their own in the archive, by ordinal, which the scrubber and `archive check` must know too.

## What it does not do

- **Plain keys keep their fingerprints after their carrier is sealed.** An entry of a run does not say whose it is. With the ordinal in each entry, a merge could hand those of sealed carriers to an index in the archive.
- A stop's certificate waits for the store, and never comes if its rows are lost. The root can always be revoked, but then stays on the nodes with that stop.
- A lookup reads one page of each span whose stamps take in the key's. That is usually one span, and up to about 25 at once if jobs wait a day for their effects.
- Each span leaves some 200 bytes on the nodes, and about 40 more for each extent and page.
- A root's activity lists only the latest calls that are still on the nodes. Its counts are whole.
