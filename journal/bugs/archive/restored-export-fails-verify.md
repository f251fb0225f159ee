# `verify` called a restored cluster's own export forged

Status: fixed.

A tester of the archive found it. After a restore under load, `verify --ledger` exited 1 and `bundle` wrote nothing.

## Cause

A restore point takes the shards' positions before the partitions'. So a row may be by a carrier that the restored manifest lacks, which the verifier refused.

## Fix

Against an incomplete certificate every row of the epoch counts as `unsettled`. That certificate signs no row, and says that its manifest may be short.

## Tests

`TestAnIncompleteCertificateTakesTheRowOfACarrierThatItLacks`.
