# The scrubber

## The problem

A root that has left the nodes has one copy, in a pack. A script changed one byte of each such pack, and `status` stayed healthy ([the bug](bugs/archive/decay-and-first-format.md)).
No answer is wrong, since every read is checked. But by the time that somebody asks for the root, the backups may have the damage too. A node's cold tables have the same problem among three replicas.

## The archive

| option | verdict |
|---|---|
| Run `archive check` in the leader's node | It keeps about 200 bytes for each archived root at each group, which is gigabytes for tens of millions. It also has no cursor, so a pass that takes days would never outlast the elections |
| List the store, and check each pack against its name | It needs no memory, and never sees a pack that is missing |
| Let each group's leader scrub its own | The load grows with the groups, and each kind of group needs new entries |
| **One node reads a group's notes for the names of its packs, reads those, and then reads every batch** | Chosen. It keeps a set of one group's pack names, and its cursor is one object |

The notes also name packs that a later note has replaced, and the loss of those is harmless. So an object that fails is only a suspect. A second reading of the notes keeps just the items in the suspects, and shows which are still needed.
That second reading is paid only when there is damage.

The cursor and the findings are in the control group, but not in its `ControlState`. There, each save would make every node fetch and store the whole state, and would raise the version by which a rollback is judged.
A save is a compare-and-set, so a deposed leader's node erases nothing.

A directory that is not mounted says that every object is missing. So each failure is followed by a read of `generation.json`, and counts only if that succeeds. An error that is no loss, such as `EIO`, counts after three tries. Otherwise one bad sector would hold the cursor for ever.

## A node's stores

| option | verdict |
|---|---|
| Scan each store with an iterator | It reads through the block cache. That hides damage in the blocks that are cached, and evicts what the replicas need |
| **Open each live table and blob file apart, and check every block** | Chosen |

A file that fails twice, and is still live, has its store marked as a failed read would. The replica then repairs itself as it always has.
The first design marked the store at once. With one member down, that would have stopped a group over damage that no call had met. The node now waits until it would be safe to restart, and `status` shows the damage meanwhile.

A second reading decayed several replicas of one group at once, on real processes.

| trial | result |
|---|---|
| Two replicas of nodes that had started together | Both scrubs ran in step. Each node saw the other ready, and both gave up their stores in the same millisecond. Nothing was lost, but a third would have stopped the group |
| An error that passes | The two reads came with no pause between them, and none followed the wait, so a sound store would be given up |
| Two replicas, in a cold blob file of over 30 MiB | Both were replaced, all 2,453 rows were there, and the slowest call took 1.3 s |
| All three, in a cold file | The first to give up asks for a snapshot, whose sender meets its own damage, and so on. The group stops. All three stores are kept, and a restart takes them up again |

So a node now waits 5 to 10 s, chosen at random, and reads the file again before each decision. The last trial stays open. Without the scrubber that group would run until a read met the damage.
Telling peers of a finding would not do, since in a large store they find theirs hours apart. The fix is to fetch the snapshot before giving up the store, which a replica cannot do yet.

Files are taken in random order, in place of a stored cursor, so a node that restarts often favours none. The log needs no scrub, since it is cut at each checkpoint.

## The rate

The default is 4 MiB a second for the stores, and as much for the archive. One pass over a store of 66 MiB, most of it rows, was measured on a crowded machine:

| pacing | took | CPU | of one core |
|---|---|---|---|
| none | 0.11 s | 38 ms | |
| sleeping as soon as 10 ms are owed | 18.9 s | 547 ms | 2.9% |
| sleeping once 100 ms are owed | 16.7 s | 116 ms | 0.7% |

So the wake-ups cost more than the checksums, which was a surprise. Hashing a pack takes 0.65 ms a MiB, or 0.3% of a core at this rate. The effect on the latency of live calls was not measured.
After a pass through its stores, a node rests twenty times as long as the pass took, and at most an hour.

A bucket charges by the request, and most batches are tiny. So a read counts as at least 80 KiB, which allows about 50 a second, and a batch takes one read in place of three.
A cluster at its full load writes more than 4 MiB a second, so its passes grow longer. `RootfenceScrubLate` says when to raise `scrubMiBPerSecond`.

## Limits

- A pack that has left still needs a backup. The scrubber finds damage, and cannot mend it.
- A file in the page cache is checked there, and not on the disk. It is the cold files that nothing else reads.
- A finding does not wake a group that still has the content. Its own audit uploads that again when it comes to it.
- Restore points are read only where a generation began from one. No restore needs the other old ones.

## Tests

`TestDecayInTheArchiveIsShownThroughAnElectionUntilItIsMended`, `TestAScrubFindsWhatAnEarlierGenerationHasLost`, `TestAPassReadsEachObjectOnceHoweverOftenTheLeaderChanges`,
`TestAStoreThatGoesAwayDuringAPassIsNoFinding`, `TestAScrubFindsDamageThatTheCacheHides`, `TestANodeKeepsAStoreWhoseDamageHasPassed` and `TestANodeReplacesADecayedStoreOnceItsGroupsCanSpareIt`.
