# A pass from the leader takes the place of a silent member's answer

## The problem

[Every start waits for every member](restart-rule.md), and a new member is a start like any other, since an empty disk may be a wiped one. So a group could not take a new member while an old one was silent.
The only way round was `node replace --dead`, which marks the node as removed, so that nobody waits for it. That is a person's word that the node is gone. A machine cannot give it, since the node may only be cut off.
For the same reason five replicas were worse than three: a start needed four answers.

## Options

| option | verdict |
|---|---|
| Repair marks the silent node as removed | Unsafe. It is the mutant `SILENT_IS_REMOVED` of [the model](../model/pass.pml), and commits two histories |
| A learner skips the polls | Not built. A replica cannot know that it was never promoted, and it does nothing for five |
| Join on the answers of a majority that has just confirmed its leader | My first design, and close to the recovery of Viewstamped Replication. Unsafe: a candidate keeps a vote that the replica has forgotten, and wins with it later. It is the mutant `PASS_FOR_OLD_ENTRY`, and `TestAForgottenVoteAmongFive` |
| That, and each vote names the runs that its sender knows | Not built. Runs are random and have no order, so two members that remember different runs of a third could refuse each other's votes for good. It also changes every election |
| **The leader commits an entry that it made after the run began** | Chosen |

The entry ends every campaign that began before it, since a request for a vote names the candidate's last entry, and a majority without the restarted replica now has a later one. It ends every earlier term too.
So one rule serves a new member, five members, and any number of silent ones. It changes no message of Raft's, and costs one empty entry for each start that has waited 0.3 s.

The floor of such a run is the entry alone, and not the best log that it has heard of. A tail that was never committed can vanish, and lowering a floor needs every member's answer.

## What the model left out

**Farewells.** [A farewell](farewell.md) is safe because no run joins without reaching a witness. A run with a pass could: among five, it needs only the leader, and on an empty disk it does not know who the witnesses are.
So a majority of the voters must have answered too. The simulator's mutant `PASS_WITHOUT_A_WITNESS` shows the loss without that.

**Size.** When any node could campaign or restart, with two writes, the search passed 5 GB. The scenes that are checked have 2.2 million states. Three larger ones had no violation either, in 4.7, 7.1 and 9.2 million states: two whole moves with a restart and a campaign.
So had five members with two campaigns, in 0.6 million.

## What it cannot do

A pass needs a majority that has not restarted. With one of three gone, or two of five, a further crash still waits.
