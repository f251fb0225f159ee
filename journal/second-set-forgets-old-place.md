# A corrected move forgot where the nodes were writing

A tester of the archive found it. `archive set` was run twice before the restart. The nodes then fetched from the first new place, which none had used.

## Cause

The place to fetch from was the plan's last location, and not the one in use.

## Fix

The [record of the move](move-called-sound-too-early.md) shows whether any node has arrived. If none has, the place before it is kept. If the move is half done, a second is refused.
If the place in between cannot be read, the second move goes ahead, since that may be its reason. `archive check` then names what is missing.

## Tests

`TestAMoveThatIsCorrectedStillFetchesFromWhereTheNodesWrote`.
