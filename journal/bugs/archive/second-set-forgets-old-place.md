# A corrected move forgot where the nodes were writing

Status: fixed.

A tester of the archive found it. `archive set` was run twice before the restart. The nodes then fetched from the first new place, which none had used.

## Cause

The place to fetch from was the plan's last location, and not the one in use.

## Fix

The [record of the move](move-called-sound-too-early.md) shows whether any node has arrived. If none has, the place before it is kept. If the move is half done, a second is refused.

The first fix took a place in between that could not be read for one in use. A second tester renamed the wrong copy, and the real old place was forgotten again.
Now the new place's own record decides, if it is a copy of that one. In doubt the command is refused, until `--accept-loss` gives that place up.
A list of places in the record was no option: it is not signed, and the nodes would take their credentials wherever it said.

## Tests

`TestAMoveThatIsCorrectedStillFetchesFromWhereTheNodesWrote`.
