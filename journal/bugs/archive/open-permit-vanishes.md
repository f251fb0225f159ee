# A restore had no trace of an open permit

Status: fixed.

A tester of the archive found it. A payout got a 202, and the cluster was lost 21 s later. The restore called that time known, and had nothing of the call.

## Cause

Only rows went into a partition's stream, and a permit has none until it closes.

## Fix

From version 5 a permit that is still open when its batch is sealed is noted, and so is its closing. A restore lists each that was left as an `abandoned` row, settled by `restore`.
Calls that are declared to have no effects are left out.

Holding "known until" back at the oldest open permit would let one forgotten permit spoil it for every root. Noting every permit would double the stream.

## Cost

Two or three notes for each permit that outlasts a batch, and a walk over the open permits at each seal.

## Tests

With these notes, the mutant `CHANGED_IS_IDLE` survived, since its script's change is an open permit. I first gave it a second edit, which made it weaker. Its script now also runs at version 4, where a permit has no note.

`TestARestoreHasARowForEachPermitThatWasOpenAndRepeatsNoID`. The simulator checks that such a row is of an attempt with no other row.
