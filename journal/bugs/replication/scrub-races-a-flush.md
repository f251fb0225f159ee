# The scrubber listed a store's files while Pebble took the list apart

Status: fixed.

**Found by** the race detector, in a run of the independent check. The runs before it had shown nothing.

**Cause.** The scrubber read Pebble's current version with no reference to it, and a flush that ended meanwhile released that version. The scrubber could have skipped files, or crashed the node.
Its test committed only between two reads, on the same goroutine. The check of blob files at a store's start already had the right way, in a copy of its own.

**Fix.** Both use `withLiveFiles`, which holds the version with an iterator.

**Test.** `TestAScrubListsFilesWhileCommitsReplaceThem`, which had 13 reports in one second without the fix.
