# A restore is a new cluster, from a stream that the group itself has sealed

## Problem

Copying old data directories back revived revoked tokens, while `status` said healthy. And a cluster that had lost every disk had no way back.
Packs of [ended roots](archive.md) do not help with either: they lack live roots, atomic services' state, and any sign of how far a group had come.

## The stream

Each group writes numbered, signed batches of its new rows and of notes about what else changed. There were three ways to make them. Only the last was built.

| option | what is wrong with it |
|---|---|
| Upload the store's files, and then the log | Files differ between replicas, and have upstreams' answers. So does the log, which only its own release can replay. |
| A buffer that only the leader has | A change of leader leaves a gap, or two leaders write different batches under one number. Nothing then tells a rollback from a failover. |
| **The open batch is replicated state, and an entry seals it** | Every replica appends each row once more, and keeps the batches that wait for the store. |

With the last, a number has one content whoever uploads it. So a deposed leader's upload does no harm, and no conditional write is needed.
A leader that finds a batch which its log never sealed knows that it has lost history. A batch's number alone does not show that, since a rolled-back group
goes on to seal the same numbers. So the leader compares the time of the seal too. The mutant `SHIP_OVER_OTHER_HISTORY` leaves that out.

A restore must not read a year of batches. A *sweep* notes everything again through the log, 64 keys at a time, once the changes since the last are eight times its size.
A restore begins at the last whole sweep. A base snapshot would have needed a consistent cut of the store, and a second format.

## The new generation

It has a new cluster id and new keys, so no old token or permit acts in it, and it needs no old fence. Every root has ended. One whose certificate is in the
archive keeps it. Any other is forced, and its certificate says that it is incomplete, and until when history is known. No sink has signed for it, so it settles no carrier.

Going on with the old tokens was never an option: a key from the lost seconds would be taken for a new one, and its effect repeated.

Only an operator's command claims an archive, and never a node. A node that claimed an empty one would hide a wrong mount, or a bucket that had been emptied.
`init` fixes the last batch to read for each group, so that three replicas which bootstrap at different times begin alike.

## "Known until" overstated the archive

That time was the last seal of the group furthest behind. Under load, the drill got six incomplete certificates for roots whose final ones it had been served before then.
Rows are in the batch at once, but a certificate is not. Its signature is stored a second after it is served, or up to 6 s if that node dies, and a pack and a note follow.

Noting the evidence at once would not do, since only the lost key can sign it again. Storing the signature before serving would add a log round to every certificate.
So the stream queues each final epoch and each amendment until its copy is noted, and a batch claims nothing after the oldest. The first copy of a late archive had the same fault.
The price is that a certificate which nobody fetches holds the time back by up to 7 s, and one that can never be signed holds it for good.

## Blocks and observe mode

- A shard that had never had a root counted as empty when its stream began, so its earlier blocks were never noted.
- Shards are restored to different moments. One could lack a block that `ListBlocks` showed from another, and create the root. Each shard now also reads
  the others' batches from 10 s before its own last one. Reading all their notes would multiply a restore's time by the number of shards.
- Incomplete certificates lacked `observed`. The marks are now in the stream. They go only into certificates, since the new control group numbers its periods afresh.

The control group has no stream. Its settings are in the [restore points](restore-points.md), which also replaced the choice of each group's last batch.

## Figures

From the drill, which kills every node after its audit and restores from a directory. Single runs, on 18 cores.
The last column counts from the last seal, so it leaves out the certificates that had not yet been packed.

| the lost cluster | serving after | unknown |
|---|--:|--:|
| 4 services, 10 million rows, 19,600 ended roots and 4,000 live ones of 100 carriers | 1.6 s | 3.0 s |
| 12 services, 3 million rows, 1,700 ended roots and 18,300 live ones of 300 carriers | 4.0 s | 4.0 s |
| 12 services, 7 million rows, 6,100 ended roots, and 12 million carriers in 40,000 live ones | 7.2 s | 4.2 s |

A restore reads notes and no rows, so its time follows the live carriers and the tombstones. An export of a root that was live reads the stream from its
first row on, which is slow for a root that had lived long.
