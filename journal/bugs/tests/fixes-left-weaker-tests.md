# Some fixes of 0.7.0 left weaker tests

Status: fixed in part.

**Found by** a second reader of the changed tests.

| test | what it lost | the mend |
|---|---|---|
| latesync_test.go, which is gone | A failed sync of `last-batch` stops the log | `TestABatchFailsIfItsMarkCannotBeSynced` |
| The simulators' stalled disks | They set `LogStepIsDisk`, which a node never does | `TestALeaderWhoseSyncBlocksHandsOverWithinASecond` runs without it |
| stop-leaves-servers-thread.py | Its bound is the gateway's own time to kill, so a delay in every kill passes | stop-ends-servers-thread-within-a-second.py is the earlier script, and is run by hand |
| `TestServicesHearOfEachOthersValidTokens` | It only counted the tokens | It checks which ones they are |
| last-batch-hides-lost-ends.py | Any sync counted, even one before the write | It traces the write too |
| small-spare-is-never-used.py and share-brings-reserve-to-small-disk.py | CI runs neither | `TestAReplicaNeedsRoomForItsStoreAndItsReserve` |

**Open.** waiting-scrubber-reads-no-other-store.py goes by the clock, so CI does not run it, and no unit test covers its fix.
