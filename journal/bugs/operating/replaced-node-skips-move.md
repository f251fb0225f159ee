# A node that was replaced during a move left its packs behind

Status: fixed.

A tester of the operator's tools found it. The last node to restart died and was replaced, and a ledger that it had packed stayed `UNAVAILABLE`.

## Cause

Each node fetched from the old place once, at its start. That relied on the last member to restart.

## Fix

Each node fetches again once no member of any group is left at the old place, by the [record of the move](../archive/move-called-sound-too-early.md).
The first attempt waited for every node of the map, and never ended: a replaced node stays in the map.

## Cost

The old place is listed twice, and a node reads the arrivals every 2 s during a move.

## Tests

`TestANodeFetchesWhatAPeerWroteUntilThatWasReplaced`.
