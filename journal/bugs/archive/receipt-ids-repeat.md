# Receipt ids began again at 1 after a restore

Status: fixed.

A tester of the archive found it. One export had two effects with the id `payments.0-1`.

## Cause

A restored partition began with an empty ledger, which numbers its rows from 1.

## Fix

Generation N numbers its rows from (N − 1) × 10¹⁴. The last number that the archive has would not do, since the lost cluster gave later ones. The gauge of rows counts from that start.

## Cost

Ids are longer after a restore, and a row takes a few bytes more. A cluster that 0.4.0 restored keeps its numbers.

## Tests

`TestARestoreHasARowForEachPermitThatWasOpenAndRepeatsNoID`.
