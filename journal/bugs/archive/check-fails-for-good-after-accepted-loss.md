# After an accepted loss, `archive check` exited 3 for good

Status: fixed.

This was a known issue. A later loss could not be told from the accepted one, and the report names only 100 problems.

## Cause

[The record of the loss](accepted-loss-breaks-lists.md) did not say what was lost. `archive set` cannot know: only the nodes' tombstones name the packs.

## Fix

Once the new place has a restore point, the same command lists the packs and the earlier generations that it lacks, and signs that list with the authority's key.
A check counts those as given up, and names all others. An object that has been put back is checked again.

Going by time would need no second step, but a root that ended before the loss may be packed after it. An unsigned list would let whoever can write to the store hide a deletion.

The command first said to wait until `status` is healthy. Under load that came too early, since a restore point counts for 10 s after the store has lost it. It now says to wait for the check.

## What stays

Lists of roots still keep a brief entry for any missing pack, once a loss has been accepted. Running the command a third time accepts what has been lost since, and says how much it has given up.

## Test

`TestACheckTellsALaterLossFromOneThatWasAccepted`.
