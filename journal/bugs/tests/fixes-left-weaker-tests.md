# Some fixes of 0.7.0 left weaker tests

Status: open.

**Found by** a second reader of the changed tests. No mend has been tried.

| test | what it lost | a mend |
|---|---|---|
| latesync_test.go, which is gone | A failed sync of `last-batch` stops the log | Give `marks` a file that cannot be synced |
| The simulators' stalled disks | They set `LogStepIsDisk`, which a node never does | Test `writer.delay` and the handover without it |
| stop-leaves-servers-thread.py | Its bound is the gateway's own time to kill, so a delay in every kill passes | Add a twin by hand with the bound of one second |
| `TestServicesHearOfEachOthersValidTokens` | It only counts the tokens | Compare their fingerprints |
| last-batch-hides-lost-ends.py | Any sync counts, even one before the write | Trace the write too |
| small-spare-is-never-used.py, share-brings-reserve-to-small-disk.py and waiting-scrubber-reads-no-other-store.py | CI runs none of them, and no unit test covers their fixes | Test the calculation of room, and mark the third as fixed |
