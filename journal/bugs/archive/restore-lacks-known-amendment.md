# A restore lacked amendments from before the time that it called known

Status: fixed in part.

Found by the last check of a record under faults. An outcome was amended under a live root, the root was revoked, and the cluster was lost seconds later.
5 to 8 of about 27 restored certificates were whole and had no amendment, though that had been confirmed before "known until".

**Cause.** An amendment is a row at a partition, and the shard learns of it only from a revision, up to seconds later. The stream owed a root only until its stored revisions were copied. So there were two gaps:

- Revision 0 was copied while an earlier amendment waited for revision 1.
- Amendments in quick succession under a final root were confirmed up to a second before their shared revision made a debt. If the node died, it was longer.

**Fix.** Before a shard copies a certificate with an unknown outcome, it asks those partitions. If one has news, or does not answer, the root stays owed and is queued again (authority/amendedcopies.go).
`AmendOutcome` confirms only once the shard says that its next copy will ask, or has stored a revision. So amendments still share revisions. Nothing stored changes.

**Wrong guesses.** Keeping the root owed after revision 0 is copied is not enough: the debt dates from the revoke, so a restore would still have revision 0, and call the amendment's time known.
A debt at the partition needs a new cluster version, and word from the shard to end it.

I also read what else the time claims. Rows, spawns, adoptions, blocks, events and audit rows are noted in the entry that makes them, open permits at each seal, and the control state is read after the point's time.

**Cost.** One call to each such partition for each copy, and one more read for each amendment, which gets `OUTCOME_UNKNOWN` if its root's shard is down.
"Known until" waits for the revision, about 3 s, and stands still while one root is amended without a pause. A certificate with an unknown outcome at a partition that is down stays out of the archive.
Below cluster version 4, and for amendments through a node of an earlier release, the gaps remain.

**Tests.** `TestACertificateThatMayLackAnAmendmentStaysOwed`, `TestAShardSaysThatACopyWillAskOnlyUntilItHasAsked`, `TestAnAmendmentNeedsARevisionUnlessTheNextCopyWillAsk`,
and on real processes `TestARestoredCertificateHasTheAmendmentsFromBeforeTheKnownTime` and `TestAConfirmedAmendmentOfACopiedCertificateIsOwedToTheArchive`.

test/cases/archive/down-partition-keeps-certificate-out.py shows what is left.
