# A replaced node returns to empty disks, and the group forgets

Status: fixed.

**Found by** reading. A script on real processes had a confirmed effect committed again.

**Cause.** C is silent, and [repair](../../repair-without-a-person.md) moves its replica to D. A and B then lose their disks, and so start from the map in their settings, which names A, B and C.
C returns, and has never heard of the move. All three have answered each other, none names D, and they serve C's old log.
Before repair, a move past a silent member needed an operator's word that it was gone for good.

It takes the loss of most members' disks, and that none of the three hears of the newer map before their polls end. In the one run with the authority up, they heard in time, and waited for D.

| option | verdict |
|---|---|
| An empty replica waits until the control group has confirmed its node's map | Not built. It would cover the sinks. The control group cannot wait for itself, and an old disk does not look empty |
| One copy among empty disks needs a vouch | Not built. It misses old disks too, and two lost disks of three, which heal by themselves, would need a person |
| Repair is off by default | Used for a while. It only hid the loss |
| Wait for every node that repair could have chosen | Not built. It misses a node that was added after C fell silent, and one dead node would hold up every later restart |
| **Name the possible heirs beforehand, and wait for those** | Chosen |

Had D never been added, and A and B lost their disks just after C fell silent, the three would have had the same disks and heard the same messages. So no rule for the start alone could be right: C's disk has to differ before C falls silent.

**Fix.** The map lists each group's *standbys*. Repair uses one only after every present and former member has saved a map that lists it.
An answer to a poll says whether its sender has reached its floor since its own start, and lists the standbys of its map. If most members have not reached their floors, the round also waits for the standbys of the newest map that it has heard of.
This needs no control group, so it covers that group too. The list is for each group, because a standby's answer is believed, and a sink must not speak for the authority.

**Cost.**

- After a loss of power, a group also waits for a standby that does not come back, until someone vouches. A standby is dropped after three minutes of silence, so a machine that was lost earlier holds up nothing.
- A spare that is added after a loss is not used until an operator replaces or removes the lost node.

**What the model showed.** Its first version failed: C's disk went back to before D was listed, and C fell silent before it had the map again. All three have then been rolled back, which the promises already exclude, so the model now assumes the same.

**Moves by hand** were thought to need no standby, since every member must answer first. [That was wrong](move-by-hand-is-forgotten.md).

**Tests.** `TestAReplacedMemberReturnsToDisksThatForgotTheMove`, with empty disks and with old ones, and model/standby.pml.

**A second reading** found two faults beside the rule, both now fixed.

- A restore copied the old map's standbys. On real processes, a cluster that had had a spare was not ready 25 s after its restore, since its groups waited for a node that no longer existed. The test is `TestARestoredClusterHasNoneOfTheOldStandbys`.
- A node became a standby on its own word that it was set up for the group, so a sink's node that lied would have been believed by the authority. Its certificate now has to agree, except for a shared log, whose services may be newer than any certificate. The test is `TestANodeCannotMakeItselfAStandby`.

These trials on real processes found nothing. Each had three authority nodes and a spare that was added later, and each kept an earlier revoke.

| trial | result |
|---|---|
| C is killed, or only paused, and replaced. A and B start empty beside C, without the heir | They wait for the heir, and serve 1.1 s after it starts |
| With no move, A and B start empty, while C runs or restarts | They serve within 1.5 s, also if the spare is empty too |
| All are killed, and the spare stays away | `status` names it, and two vouches end the wait |

The simulator still catches the 30 mutants of internal/replica that were run. Five members were not tried with lost disks.
