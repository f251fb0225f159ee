# A restore looks before it claims

## The problem

Two scripts showed a restore that went wrong without a word.

- A cluster could not reach its store, and was restored elsewhere. Five seconds later it still committed a payment, under a root that the new cluster called ended ([the bug](bugs/archive/old-cluster-runs-on.md)).
- An archive was moved while its old place was not mounted. A restore from the old place was accepted, lacked all later history, and stopped no node ([the bug](bugs/archive/restore-from-former-place.md)).

Both entries said that no fix was left. The note of a move had been fixed three times by then. The cause was the same in both: the restore acted first, and relied on the old nodes to react, by stopping or by writing a note.
Those are the nodes that are cut off. Only the operator's command is sure to run.

## The old nodes

| option | verdict |
|---|---|
| A lease from the store, which the restore waits out | It is sound, but an outage of one bucket would stop every effect |
| Ask the old nodes, and go on if none answers | It misses the cluster that is cut off from the operator too |
| Only require the operator's word | The flag ends up in a runbook, and is then given for a cluster that plainly runs |
| **Ask, refuse while one answers, and require the word for the silent ones** | Chosen |

The proof that no fix exists showed that a cut-off cluster and a burnt one look the same. It went wrong in concluding that the restore must accept both. It can refuse both, until a person who can tell them apart has done so.

The word need only hold for a moment. A group most of whose members have restarted does nothing until it has listed the store, and that listing finds the claim.

The earlier entry objected that the restore has no key which the old nodes accept, and would dial addresses from an archive. `GetMap` needs no key, and names the cluster. The request has no secret in it, an answer can only refuse the restore,
and the addresses come from a signed map. An archive of version 3 has no signed map, so nothing is asked there, and the word is always needed.

A refused connection is no proof: a firewall can send it, and a cluster on loopback may have run on another machine. Only `dev` takes a closed loopback port for proof, since its clusters live on one machine.
That made tests depend on ports which they had given back, so a test now keeps its claim on them until it ends.

## A restore into a new place

A rehearsal asks no node, since its old cluster is meant to run. A real restore into a new bucket looks just like one. At first both left the old archive alone, and only `--old-nodes-stopped` had the nodes asked.
A second reading found two ways from there to two live clusters. A runbook from before that flag passed as a rehearsal. And with the flag nothing claimed the old place: in a trial the old nodes were killed, the restore was made, and the nodes, started again, committed a payment.

| option | verdict |
|---|---|
| Print that it was a rehearsal | That was the first design. A script reads no warning |
| Claim the old place with the word, and take all else for a rehearsal | It still passes the old runbook |
| **`init` needs `--rehearse` or `--old-nodes-stopped`, and the word claims the old place too** | Chosen. `--rehearse` also refuses a description that still names the old archive, which would take production over |

A later restore from the old place is refused, and used to advise only `--older-point`, which would leave out all the new place's history. It now first points to the new cluster's own archive. The claim does not record where that is.

`dev` still rehearses unasked, since its closed ports would otherwise claim the archive of a cluster that was only stopped for the night. A place that cannot be written, such as a read-only backup, is named in the output.

## The old place

`archive set` writes the note, before any node can leave. [The first note](bugs/archive/move-note-refused-good-restores.md) was written at that moment too, and failed because it was believed:
it sent the operator to a place that no node had reached. This note only makes the restore ask for the other place, with `--also-from`. The two are then compared.

| question | considered first | chosen |
|---|---|---|
| Which place has more? | The later point's time. A leader at the new place whose clock is behind would lose to the old place | The sum of the groups' batch numbers. Each group counts those in its log, wherever it uploads. Time only breaks a tie |
| When does a note end? | One file that is rewritten or blanked. A second `cp -r` during the move carries the old text to the new place, and all its backups are then refused | Each note has a random id, and a second file answers it. No file changes, so copying in any direction gives a union that is still true |
| Is the given place the one that the note names? | By its name. That refuses a backup of the new place, and a store with a new address | By its name, or by its answer to the note |
| Does the restore open the named place itself? | | No. Whoever can write to the store would choose where the operator's credentials go |

The same answer file settles all four failures of the first note. A move that is taken back, or a move back, answers the notes at its destination. A store under two names has both files. A second move answers the first one's note.

The restore claims both places, so a stopped node finds the claim whichever place its settings name. The notes that version 5's nodes wrote are still read. The code that wrote them, with its retries and its test for backups, is deleted.

A second reading moved the archive of an upgraded cluster twice, on real processes, and found nothing. Each set of places that lacked the last one was refused, and the first and the last together restored the last.

## What it costs

- `init --restore-from` needs one more flag, also for a rehearsal, and waits up to 3 s for a node that hangs.
- An operator who renames the archive's directory, in place of copying it, needs `--accept-loss`. A renamed directory looks like one that is not mounted.

## What is left

- An operator can be wrong that the old nodes have stopped. That is the same assumption as a vouch's.
- A restore from a backup claims only the places that it is given. Old nodes whose own archive was not among them can start again.
- A backup from before the move, or an old place that was given up with `--accept-loss`, has no note. It has the bytes of any backup, and a restore must accept those.

## Tests

`TestARestoreIsRefusedWhileAnOldNodeMayRun`, `TestARestoreIntoANewPlaceKeepsTheOldNodesFromStarting`, `TestARestoreFromAFormerPlaceNeedsTheNewOneToo`, `TestARestoreComparesBothPlacesOfAMove`, `TestANoteEndsWhereverItsMoveDoes` and their neighbours.
