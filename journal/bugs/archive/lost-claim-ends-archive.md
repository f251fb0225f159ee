# Losing generation.json ended the archive

Status: fixed.

A tester of the archive found it. Without that one object, uploads stopped for good, no command mended it, and no restore worked.
It was also known that damage to the file was told from another cluster's by counting the digits that differed.

## Cause

The file is not signed, and was the only word on whose the folder is.

## Fix

The signed restore points decide. A restore and a check go by them where the file is missing or names no known cluster. A node stops only if a point confirms another cluster.
`archive set` writes the file again if this cluster has signed the points, and takes an empty place with `--accept-loss`. A node still never claims, or a replaced cluster could resume.

## Tests

`TestAClaimThatIsLostOrDamagedIsJudgedByTheRestorePoints`, `TestARecordAloneStopsNoNodeAndLetsNoneWrite` and `TestANodeStopsAtAnArchiveWhosePointsAreAnotherClusters`.
