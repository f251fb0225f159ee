# Old roots left for the archive before they were indexed

Status: fixed.

A tester of the archive found it. A cluster of version 2 got its upgrade and an archive in one stop. A list by label then found none of its 40 roots.

## Cause

The archive dropped the roots before the index had reached them, and a tombstone has no labels.

## Fix

From version 5 a root is filed when it is copied. Before that, the leader copies none until the index is complete. Waiting at every version would deadlock on a low disk, where filing waits for room.
[One more pass](old-roots-by-exact-case.md) files the roots that have already left.

## Tests

`TestARootFromBeforeTheIndexIsFiledBeforeItLeaves`.
