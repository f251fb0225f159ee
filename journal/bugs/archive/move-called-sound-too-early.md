# A moved archive was called sound before it had the last packs

Status: fixed.

A tester of the archive found it. `archive check` exited 0 at once, the old place was emptied, and 20 of 20 roots that had left after the copy lost their ledgers.

## Cause

A copy is sound in itself. Its newest restore point names none of the later packs, and nothing in it said that a move was under way.

## Fix

`archive set` records the move at the new place, and each node adds its arrival. The check lists a problem until every member of a group has arrived, and a later point has a fresh position of every group.
That point names all the packs, so the ordinary check then finds any that is missing. No clock is used, and no node's file has changed.

The proposal was that a group gives no position until its packs are there. That is not enough in a rolling restart, where a member with the old settings can lead again.

## Cost

A node of 0.4.0 records no arrival, so a move is not called finished until it is upgraded. `status` does not show a move.

## Tests

`TestAMovedArchiveIsSoundOnlyOnceItHasWhatWasWrittenSinceTheCopy`.
