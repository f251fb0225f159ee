# One failed sync of a store's manifest could destroy every copy of the store

Status: fixed.

**Found by** a reading of what Pebble expects of its logger, and then shown on real nodes with strace. When one sync of a `MANIFEST` failed at each member, the authority panicked at every start, and all three sinks set their stores aside.

**Cause.** Pebble calls `Fatalf` when it cannot tell whether an edit is in the manifest, and relies on the process to end. Ours noted the error and returned. In the moment before the node exited, Pebble did the work again, and wrote a second edit behind the first.

| the sync failed in | the manifest then has | what 0.7.0 did with it |
|---|---|---|
| a flush | two tables with the same keys and sequence numbers | It opened the store. Scans gave keys twice, and the next compaction panicked |
| a compaction | two edits that remove the same tables | It could not open the store |

**Fix.** `Fatalf` reports the failure, which stops the node, and never returns. It does not call `os.Exit`, since a sink can be embedded in another program. Pebble holds its mutex during that call, so a failed write or sync of the manifest is caught one step earlier, in the file, where the mutex is free.

Each store is now opened read-only first (`store/mend.go`). An edit whose tables a later edit removes again is taken out of the manifest. A store in which two tables begin with the same write is copied key by key, and the copy takes its place. No peer is needed, so this works when every member is spoiled.

**A wrong guess.** The first copy used an ordinary iterator, and its test passed, because the test collected keys in a map. The sinks' error, "a record of the directory is missing", did not fit that picture. Pebble's iterator takes a sequence number that does not fall for the start of the next key.
So on a spoiled store it returns a key twice, and also returns values that later commits have replaced or deleted. The copy now uses `ScanInternal`, which compares the keys, and the test commits once more after the damage.

**What cannot be undone.** A node that ran on under 0.7.0 with such a store may have read such a stale value. A sink noticed at its start, but an authority node did not. If other members are sound, emptying that node's data directory is the safer way.

**The other callbacks.** `BackgroundError`, `DataCorruption` and the events of blob rewrites may return. Pebble's remaining calls of `Fatalf` are broken invariants, or concern the write-ahead log, ingestion and remote files, which the store does not use. Raft has its own default logger, whose `Panic` panics and whose `Fatal` exits.

**Tests.** `store/mend_test.go` fails one sync and counts the tries, spoils stores as 0.7.0 did, and cuts the power at each write of the mending. `TestFailedWriteFailsTheCommit` had missed the bug, because there the write failed too. On real nodes: test/cases/disks/failed-manifest-sync-spoils-store.py and spoiled-stores-stay-lost.py.

**A second reader** spoiled six stores of about 120,000 live keys, after random writes, deletions and compactions. Each came back equal to a model, in at most 0.3 s in memory. No store of gigabytes was tried.
`TestFailedWriteFailsTheCommit` had stopped checking that `Close` frees the store after a failed write. It checks that again for tables and blobs. After a failure of the manifest, only the end of the process frees the store.
