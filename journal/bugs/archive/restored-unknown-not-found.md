# After a restore, an amendment denied that the effect existed

Status: fixed.

A tester of the archive found it. `permit amend` of an `unknown` row that the export had got `NOT_FOUND`.

## Cause

A restored partition knows only where the earlier rows are, and does not search them for an amendment.

## Fix

The call is refused with its true cause. It cannot be made to work in this format: an amendment is signed by a sink's key of the certificate's own cluster, and those keys are lost. So the certificate stays indeterminate.

## Tests

`TestAnAmendmentUnderALiveRootReachesTheArchiveUnasked`.
