# Steps move with their parent

Temporal gives an activity no life apart from its workflow, and `rebind` treated the two as unrelated carriers. Three scripts showed the results:

| what the operator did | what happened |
|---|---|
| rebound a workflow whose activity was between two effects | The activity failed with `REVOKED`, and so did the workflow that was certified `rebound` |
| rebound an activity, and not its workflow | The activity was certified `rebound`, and Temporal cancelled it with its workflow |
| rebound a child, whose parent has the usual `defer cancel()` | The parent met `REVOKED`, returned, and cancelled the child |

The first had been patched twice, with a *successor*: a new carrier for an activity that a final certificate showed as idle. It helped no activity that had acted or had one attempt,
and [once paid twice](bugs/temporal/temporal-successor-pays-twice.md). [Five other attempts](bugs/temporal/temporal-rebound-workflows-running-activity.md) had shown that no interceptor can do better. So the authority now knows of the tie, and the successor is deleted in both languages.

## How the tie is stored

| option | verdict |
|---|---|
| A sixth kind, `step` | Chosen. Manifests, the archive, leaves' digests and certificates already carry a kind, and a node of version 5 refuses an unknown one |
| A flag beside the kind | An old node drops unknown fields of a spawn, so it would make an untied carrier without a word. It also needs a new format for manifests |
| The activity uses its workflow's token, with a prefix on its keys | Nothing would have to move, and manifests would not fill. But certificates would lose activities, and an activity under way at the upgrade would repeat its effects |

At first the new kind broke two programs of release 0.5.0. Its verifier refused a certificate that had a step, and its Temporal worker got `KEY_REUSED` for an activity that a newer worker had begun.
Neither needs to know of the tie, so a step now counts as a job for both. Certificates and their digests list it as one, which costs a copy of the manifest at the cut of a root that has steps.
A spawn that asks for a job of its name gets the step.

## The order of a rebind

The plan was to rebind the parent, and then list and rebind its steps. That misses no step, but a cut between the two leaves a rebound workflow with dead activities, and a full manifest is found too late.
Steps first is worse: a rebind that is refused would leave steps alive under the new root.

So the parent and its steps are adopted in one entry, which takes all or none if room is short. One more entry holds the parent and the steps that share its home. The shard then lists the steps again,
for those born meanwhile or under other roots, and answers `IN_PROGRESS` until their homes have rebound them. The list comes from an index in the manifest, and a carrier's first rebind reads nothing more from the disk.

On one shard of three nodes, on a crowded 32-core VM, a rebind with 5,000 to 7,000 steps took 60 to 210 ms, and 0.7 s just after a node was killed.

## A step that is born after the rebind

We first overlooked this. A new child is born under its parent's newest root, Q. If Q is revoked while the first root R lives, the workflow goes on and its activity dies: the same bug, mirrored.

| option | verdict |
|---|---|
| Bear the step under R, and rebind it to Q | R may be cut between the two, long after the operator's rebind was answered. That puts a race into the usual case to mend the rare one |
| Bear it under Q, and rebind it to R | A sink tries the last grant first, so the step would act under R, and R's revoke would wait for it |
| The same, followed by a grant of Q itself | Chosen. Sinks need no change, since a list of grants may name the birth root |

Such a spawn takes two more commits, and a place in R's manifest, for as long as R lives.

The spawn need not wait for those grants, and at first it skipped the whole wait. That wait also opens the shard's link to the partition. So the grants stayed in the feed, and a lease later the partition's view was stale for every root of that shard.
We found it only because a test still passed with the second grant taken out, and had to be made to wait.

A spawn under Q takes two entries, one in Q's manifest and one that names the child at the parent's home. A whole rebind to a third root, and Q's cut, fit between them. The step then took its name and was dead.
The naming now carries the parent's newest root, and is refused if that has changed. The spawn is repeated, under the third root.

## What the simulator found

Steps came without a model, so a second reader gave them to the simulator. Its rule is that a step has its parent's live roots, and acts under no other.
23 of the first 100 seeds failed. We traced none of them to its end, since reading the code had shown these three false stops, and with them mended none of 1,600 seeds broke that rule:

| the false stop | the fix |
|---|---|
| A step under Q took its name, and only then got R. If Q was cut in between, the name belonged to a dead step for good. This was no narrow race, since any spawn that failed halfway left the step so until its retry | The step gets its roots first. If it has ended by then, the spawn goes on to the parent's next root, and the name is still free |
| A spawn that fell back to the parent's birth root missed a rebind that was answered meanwhile | That entry carries the parent's newest root too |
| A step's own children were born under its last holder, which is the *older* root R. So a helper that an activity spawned after the rebind died with R, as it had not in 0.5.0 | A holding marks its older roots, and children go there only while the birth root is cut or suspended. The simulator has no rule for this, and a unit test has |

One seed failed for another reason. These seeds have far more carriers, and a shard's snapshot took 1.2 s in pieces of 1 KiB. The leader wrote more in that time than the 4 KiB that the seed let it hold,
so three followers installed snapshots for ever. That is the designed bound, which is 2 GiB in production. The seeds that hold so little now have pieces eight times as large.
A third reading checked that this hides no other stall. With the small pieces, seed 4000000022 fails again. With the small pieces and `CatchUpBytes` of 64 KiB, all 100 seeds and the 24 storms with suspensions pass.
So the stall is [the known one](bugs/replication/catch-up-never-ends.md), and the seeds that draw 64 KiB keep their small pieces.
That stall was mended later, and [the larger pieces are gone](bugs/tests/tests-that-were-eased.md).

## A revoked parent and its children

The tried patch marked the failure of an activity that found its workflow ended, and held back cancellations after that. It passed the script. But a parent can also return because another child failed,
or because it has finished, and then no activity tells it. The scenario `deferred cancel` has all three.

A workflow now asks the cluster before it cancels a child, in a local activity within the same workflow task. If the cluster is silent for a quarter of that task's timeout, it goes by whether an activity has failed with `REVOKED`.
At first a child's failure counted too, but a rebound parent may have a revoked child, and then lost its cancellations of the others. And at first the close ignored that guess, and ended the child that had just been spared.
This adds a version marker and one local activity to a run that cancels a child. Histories without the marker replay as they ran.

## Heartbeats

The tests had dropped the heartbeat timeout of activities with one attempt, because they failed on a crowded machine. Putting it back showed a bug behind that: the interceptor's spawn sent no heartbeat, so a slow authority used up the activity's timeout
before its code began. The interceptor now sends heartbeats while it waits. Go's SDK cannot repeat an earlier attempt's details without knowing their number, so there it sends none if such details exist.
The test workers also send heartbeats each second, where the SDKs hold them back for four of the five seconds.

## What is left

- A revoke could still end a step before its parent, after a late rebind or a spawn under a suspended or full root. [One rule](a-step-ends-with-its-parent.md) has since closed those.
- A revoked parent that had met no `REVOKED`, and got no answer from the authority, ended its rebound child. [It now does its task again](bugs/temporal/temporal-outage-ends-rebound-child.md).
- Steps whose work is over move too, since the cluster cannot know that. A rebind therefore no longer gives a long workflow an empty manifest, and such a workflow must run its activities in children.
- An activity that an earlier worker spawned is a `job`, and stays one.

**Tests.** `internal/core/authority/steps_test.go`; `TestSeedsWithSteps` and four mutants in test/sim; `TestStepsFollowTheirParentFromRootToRoot` in test/field; `TestTheUpgradeToSteps`, and the scenarios `running activity`, `rebound while suspended`, `untied activity`, `deferred cancel`, `revoked in an outage` and `slow spawn` in test/integration/temporal, for both languages.
