# After an accepted loss, lists of roots failed for good

Status: fixed.

A tester of [the fix that added `--accept-loss`](lost-claim-ends-archive.md) found it. `root list` got `UNAVAILABLE`, also for the roots that were not lost.

## Cause

One tombstone that cannot be read fails its page, and nothing recorded that the loss had been accepted.

## Fix

`archive set --accept-loss` records it in the archive. A list then keeps a brief entry for a root whose pack is missing, and matches it by the index. The pass over old roots goes on past it.
Without that record a missing pack still fails the list, since the directory may only be unmounted.

## What stays

Lists treat a later loss alike. [`archive check` tells the two apart](check-fails-for-good-after-accepted-loss.md).

## Tests

`TestListsGoOnAfterALossThatWasAccepted`.
