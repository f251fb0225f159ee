# A restore in the middle of a move called rows lost that the old place had

Status: fixed.

A tester of [the fix for moves](move-called-sound-too-early.md) found it. The cluster was lost in the rolling restart, and was restored from the new place. Nothing named the old one.

## Cause

Only `archive check` read the record of the move.

## Fix

A restore from such a place is refused, and names the old one. With `--older-point` it goes ahead, and says to keep that. It does not join the two places.

## Tests

`TestARestoreInTheMiddleOfAMoveNamesTheOldPlace`.
