# Recovery is one table of named states

## The problem

Whether a replica could answer, join or be believed depended on 14 booleans. [Adoption](adopt-older-data.md) removed four. Of the other ten, few combinations could occur, and no file said which.
Anything that heals a cluster by itself must read this state, so it needed names first.

## Options

| option | result |
|---|---|
| One enumeration | Damage outlives a run, and suspicion comes and goes in any phase. The product has 96 values, so every change would be written many times |
| Move the polls, floors and positions into the pure package too | They read the log and Raft at each step, so the package would need most of a replica as its interface |
| Three enumerations in one state, changed by events through one table | **Chosen** |

Three booleans turned out to be one fact: `mending` with `blind` or `storeUnread` only ever meant that unread entries may hide anything, which is now `Unread`.
`ledWithout` mattered only while polling, and is now the phase `Bypassed`. `blind` stays, as a part of the evidence of a loss and not as a state.

The routing of calls moved to `replica/calls` at the same time, behind eight methods of a node. `typed.go` stayed, since it also types proposals, and the cores import it.

## How I know that nothing changed

The simulator hashes every frame with its time. Before and after both moves, 198 of 200 seeds had the same hash. The other two printed the same log of events, byte for byte. I did not find which bytes of their frames differ.
A second reader built the commits before and after the moves, and got equal hashes for all of 360 seeds, 160 of them with growth or an archive. Protobuf's error texts vary with the build, but they changed no hash. So the difference did not come back, and is unexplained.
That reader also held the table against the booleans. Only a halted replica differs: it now counts as not joined, while its node stops.
The simulator has no unreadable segments, so those states rest on the scripted tests in `short_test.go`.
`recovery_test.go` tries every event in every state against the invariants.

## Detours in scripts

Every scripted simulation dropped the frames that go around a broken link, though production uses them. With them on, an answer took a detour in 21 scripts, and two failed their own check that the scene had been set.
Now only the stories about a fence or a grant that one link holds up call `dropDetours`.

## A mutant that only version 4 had caught

`CHANGED_IS_IDLE` removed the rule that any change of a group has a batch sealed, and only a script at version 4 caught it. From version 5 an open permit counts as news by itself.
I tried a fence as a change without a note, and that is noted too. So for a while the mutant removed both rules.
The second reader found the case: a fence is noted only once its root has no open permit. With one open, and without `Stream.Touch`, a partition serves from a disk that lacks the fence. That is now a script, and the mutant removes the one rule again.
