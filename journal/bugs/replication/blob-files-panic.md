# Two faults of a blob file ended the node with a panic

Status: fixed.

**Found by** the store's own tests, and by reading.

| fault | cause | fix |
|---|---|---|
| A blob file's last write or its sync fails | Pebble 2.1 closes the file, and then closes it again through a nil pointer | The store reports the failure, and never returns it to Pebble. The node exits with its usual message, and the files are as after a crash |
| A live blob file is lost while a crash has left a spare one | The check at opening only counted the files, and Pebble panics when it reads one that it has never seen | The check goes by name, so the store is set aside and copied from a peer |

`EIO` from a compaction's write also passed for damage, so an idle store told nobody until its next checkpoint. Each failed write of a table or a blob file is now reported at once.

Returning success for the failed write was the other option. Pebble would then name the broken file in its manifest.

**Tests.** `TestAFailureAtTheEndOfADataFileIsReported` and `TestALostBlobBesideASpareOneIsAReadError`. Both panicked before.
