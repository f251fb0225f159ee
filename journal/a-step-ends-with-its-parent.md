# A step ends with its parent, and no sooner

## The problem

[Steps](steps-move-with-their-parent.md) had two known false stops, after three earlier fixes of the same kind.

- A rebind that raced the revoke of its carrier's last root succeeded, but the revoke had already ended the carrier's steps.
- A step that was spawned while one of its parent's roots was suspended or full went without that root, and ended with the other.

Both had one cause. A spawn or a rebind copied the parent's roots to its steps, and a revoke went ahead whether or not that copy was whole. Each earlier fix had made the copy whole in one more order of events.

## Options

| option | verdict |
|---|---|
| Refuse a rebind if a step has ended | A step that was born under another root ends at that root's cut, in another log. The cut can fall between the check and the parent's hold |
| Rebind the steps first, and the parent last | A rebind that is then refused leaves steps that act under a root which their parent never had |
| Refuse a step's spawn while a root is suspended | An operator suspends a root and rebinds its workflows so that they go on. None of them could start an activity |
| **The revoke completes the copy before it lets a step go** | Chosen. Only a revoke ends a step, so the order of spawns and rebinds no longer matters |

## The rule

A step of a shared parent is *anchored*. It gets a grant of its own birth root, so it is shared too, and ends at its release and not at the cut.
A revoked root releases the parent first. If the parent has ended, the steps follow. If it lives on, the parent's home shard gives each step the roots that the parent has left, and the revoked root lets a step go once one of those has it.
That root is bound by the same rule, so by induction a step lasts as long as its parent.

Two revoked roots cannot rely on each other, because each asks only after it has let the parent go, and the later one no longer finds the earlier among the parent's roots.
Nor can they wait for each other, because a parent's release waits for no step.

The usual case pays nothing. A step that was born under its parent's birth root, and has a live holder, is released in the same entry as the parent.
Any other step is released one entry after its parent, and after a handover if the parent lives on. A handover is a rebind, so it slows down while hundreds of cuts arrive. We did not time it in such a storm.

## A root must take the step

**A suspended root** adopts the steps of its carriers. A step may reach partitions that have not heard of the suspension, and its grant travels in another shard's feed.
So the root first sends the suspension to those partitions, and answers the adoption once they have applied it.

**A full root** takes such steps up to twice its limit, since being full is a common reason for a rebind. Beyond that, or beyond the bound on evidence, the spawn is refused with `TOO_LARGE`.
A revoke never waits for room. It lets go of a step that every root refuses for good, and the spawn or rebind that would have promised such a root has not succeeded.

**A spawn that has written an entry** no longer answers `SUSPENDED`, which says that the call did nothing. It answers `OUTCOME_UNKNOWN`.
An entry can still be left without a token when a revoke or a rebind overtakes a spawn, as with children of any kind.

## What the simulator found

Its checker had three excuses for a step that lacked a root: a suspension, a full manifest and a late rebind. With those deleted, 8 of 124 runs failed on our first version.

| failure | cause |
|---|---|
| 6 steps were missing from a root's certificate | A spawn that fell back to the parent's birth root never asked for the other roots, since they had always refused before |
| 2 effects were refused for want of a root | The grant of an older root was not awaited, because it preceded the birth root's fence in the feed. An anchored step can get it after that fence, or after a suspension |

A later seed had a step refused for want of a root. A repeated spawn passed over a root that its first try had given the step, and so did not wait for the grant. `TestARepeatedSpawnOfAStepWaitsForItsGrantToo` covers that.

The rule deleted the spawn's own check for a step that had ended on the way.

**Tests.** `internal/core/authority/handover_test.go`, whose seven tests all failed before the change, and `TestSeedsWithSteps` in test/sim.

## The second reading

**The model.** [model/handover.pml](../model/handover.pml) has a parent, a step and three roots, and lets a spawn or a rebind fail before it copies any root.
It has no violation and no deadlock in 1,706,328 states, and each of its 5 mutants has a violation. It has no suspensions, partitions or full manifests.
It is a file of its own, because [the model of stops](../model/stopstep.pml) has only two roots and no releases.

**Stops.** `TestAStepActsAsLongAsItsParentUnlessItIsStopped` races spawns, rebinds and revokes with stops of a step, its parent and its grandparent, while messages are held and leaders restart.
It requires that each revoke and stop is acknowledged, and that a step which no stop named acts exactly if its parent does. It found nothing in 3,000 seeds, and runs 200.
Its first version failed 71 of them, because it stopped a carrier only under its birth root, where the API goes on to the others and waits.

**Size.** On real processes of a crowded machine, a parent with 9,000 steps was rebound, and the steps' birth root was revoked. Each row is one run, and each certificate verified.

| beside the revoke | rebind | acknowledgement |
|---|--:|--:|
| nothing | 0.15 s | 0.08 s |
| each authority node is killed in turn | 0.13 s | 1.19 s |
| three steps are stopped | 0.14 s | 0.14 s |

**A step can still end first, if no root has room.** A step is born during its parent's rebind, and the new root reaches twice its limit before the step follows.
The rebind then gets `IN_PROGRESS`, which names the step and says to use a new root. If the old root is revoked all the same, the step ends, and the certificate says so.
By our reading, the bounds on evidence and on a root's rebinds act alike.

## The rebind names the step

A repeat of that rebind used to succeed without a word, since it passed over steps that had ended. A script showed it on real processes, by using up the rebinds of the step's birth root.

| option | verdict |
|---|---|
| Let the revoke wait for room | It could wait for ever |
| Let steps pass every bound | The bounds keep a certificate and a root's record within what can be stored |
| Refuse the rebind | The parent has moved already, and a final refusal tells a caller to spawn another. That parent could also never be rebound without an error again |
| **List such steps in the answer** | Chosen. The command prints them, and each client returns them |

The list also has a step that a stop has ended, and one that was born after the new root's revoke. It is cut at 100, since a batch could otherwise name millions.

**Tests.** `TestAStepThatFindsNoRoomHoldsUpItsRebindAndNoRevoke`, `TestARebindNamesAStepOfAnotherShardThatCannotFollow` and `TestARebindNamesTheStepsThatItLeavesBehind`.
