# A restore forgot which keys had used a live root

Status: fixed.

A tester of the archive found it. `ledger export --issuer` had three rows before the loss, and one after it.

## Cause

Adding an issuer saved the root's record, and did not note it for the archive.

## Fix

From version 5 it is noted, and the sweep at the rise notes the earlier ones.
The first attempt began that sweep at the last checkpoint, as other sweeps do, and missed a root that was newer. It now waits for a checkpoint from after the rise.

## Tests

`TestARestoreKnowsEveryKeyThatUsedALiveRoot`.
