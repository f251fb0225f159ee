# One rule for a damaged log

## The problem

A and B confirm an entry that C lacks. A's log loses it, and B comes back on an old disk. The group went on without the entry, and nothing said so. A script showed it on real processes.

A knew that it had once had the entry. But B and C had both answered its poll and lacked it, so A took it for one that was never confirmed.
A replica with an unread segment already distrusted such answers, since members that wait for it have restarted, and may be on old disks. So there were two rules for one situation.

## Options

[The bug's entry](bugs/replication/old-disk-covers-short-log.md) proves that one round of commits cannot tell this history from a harmless one, in which A had the entry alone and B merely restarted. So each option has a price.

| option | price |
|---|---|
| Go on | A confirmed entry is lost unseen |
| Commit in two rounds | Every effect and fence waits for two syncs in turn. It saves no data |
| Wait whenever the answers lack an entry | The group can stall with only one member restarted, since a leader that the others elect does not end the wait |
| Wait unless a leader is confirmed without this replica | **Chosen.** The harmless history stalls only if another member restarts too |

The change is one condition in `lossIsCovered`, and removes the second rule.

## What it costs

The stall needs a damaged disk whose last entry no other member has, and enough restarts that the others cannot elect a leader. `status` names the node, and emptying its directory ends the stall.

| test | histories that stall |
|---|---|
| `TestRandomFaults`, 1,500 seeds | 2 |
| The simulator, 1,500 seeds | 8 disks were emptied |

Both tests damage disks and restart nodes far more often than any real cluster does.

I expected the simulator's fixed seeds to pass, as the replica's 60 do. Three of its tests stalled: seed 182, seed 3000000040 and the suspension storm 15.
They required what the rule forbids, so both random tests now have an operator who takes the advice of `status`, ten seconds after the faults have ended.
That operator acts only on a disk that the test has damaged, only if no member has the lost entry, and only if others have restarted and wait. Any other stall still fails, and every confirmed entry must still be there afterwards.

In both stalls of `TestRandomFaults` the store was damaged, and the log was whole. The missing entry is then still on the disk, with no checkpoint to follow.
A replica that took a snapshot before it joined could attach its own entries again, and need no operator. That is not built.

## The second reading of that operator

It acted in more than the one stall. The simulator's counted the free members against the damaged replica's voters, and a replica that has lost its store has none, so the count always passed.
That of `TestRandomFaults` acted if any node waited for anyone. Both now use `replicatest.NeedsEmptying`, which has a test of its own.

My first version required a member that has yet to join, and seeds 399 and 1071 then stalled. So the slip had hidden a second shape of the stall. In seed 399 all members restart and join, and two hear of an entry that only the third has. Its store is then damaged before any is elected.
The two vote for no log without that entry, and poll the third, which answers nobody. That wait is needed for the same reason: they have restarted, and one may have confirmed the entry and forgotten it.
The condition now names both shapes. A loss stays visible, since the audit runs after the disk is emptied.

## Tests

`TestMembersThatHaveRestartedDoNotCoverALostLastBatch` fails without the change, with either member short. `TestALostEntryThatNoOtherMemberHasIsCoveredByALeaderOrAPerson` pins the price.
It takes over the half of `TestShortLogsFollowAMemberThatHasAllThatTheyHad` that required the guess.
`TestALeaderConfirmsItselfOnlyAfterAnotherMemberHasAnsweredALaterHeartbeat` pins what Raft does with the question that the rule now rests on.
