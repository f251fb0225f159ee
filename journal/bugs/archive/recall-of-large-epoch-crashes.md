# One late spawn under a large archived root panicked each leader

Status: fixed.

A tester of the authority found it. 1,200 tasks had each been rebound, and had spawned 299 children elsewhere. After their root had left for the archive, one late `Spawn` killed two of three authority nodes.

## Cause

A recall proposed the whole epoch as one entry. Nothing bounds its children under other roots or its holdings, and a proposal over 63 MiB panics.

## Fix

From version 5 an epoch comes back in pieces of 512 KiB, each after the one before it. Requests see a tombstone until the last. The pieces of a leader that died are removed like a whole recall.
Before version 5 an epoch that fits in no entry is not recalled, and the call gets `UNAVAILABLE` until the upgrade.

An epoch whose children take over 256 MiB is copied without them, and stays on the nodes, since a recall reads them at once.

Answering from a copy in the leader's memory was considered, and not built. Spawns and rebinds read the record at several steps, some of them in `Apply`.

## Cost

A recall takes one round of the log for each piece. Burying such an epoch is still one long entry.

## Tests

`TestALargeEpochIsRecalledInSmallEntries`, `TestARecallThatALeaderLeftHalfDoneIsRepeatedOrRemoved` and `TestAnEpochTooLargeToRecallIsCopiedAndStays`. The simulator's small batches also make small pieces.
