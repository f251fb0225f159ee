# Amended rows were plain `unknown` again once their root had left

Status: fixed.

**Found by** a tester of the operator's tools. `ListAcceptances` gave an empty `amended` for a root in the archive, or after a restore, so `permit amend --from` offered the rows again.

**Cause.** It asked only the partitions, which keep no amendments of such a root.

**Fix.** For the `unknown` rows that remain, it reads the amendments in the certificate's revisions.

**Cost.** One or two more reads of the shard, for a page with such a row.

**Test.** `TestAnAmendmentUnderALiveRootReachesTheArchiveUnasked`.
