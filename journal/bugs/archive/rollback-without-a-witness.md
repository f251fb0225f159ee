# A rollback of every replica that no archive has seen

Status: assumed. See [the second reading](../../every-disk-rolled-back.md).

**Found by** reading. If every replica of a group is put back from a backup, and there is no archive or the archive is no newer, the group forgets revokes.
And while the store is down, an API key whose revoke was rolled back could read and cut.

## The first part has no fix

Take two histories. In one, the cluster stops, and is started a day later. In the other, its disks are copied at that stop, it runs and acknowledges a revoke,
and the copies are put back and started. If the archive has nothing of that run, every byte that the nodes can read is the same in both.
They must serve in the first, so they serve in the second.

Only a witness that is not rolled back can tell the two apart, and it must have heard of the revoke before the acknowledgement. I considered three:

| witness | why not |
|---|---|
| The archive, written before each acknowledgement | No revoke would be acknowledged while the store is down, which is promised. Effects would need the same, or their keys are forgotten |
| Other groups | They help only if they are not rolled back too. A partition that kept its disks already keeps its fences, and confirms no fence that it lacks |
| Clients | A token holder is not trusted, and a revoker need never call again |

## The second part is narrower now

A suspect control group says so when it renews a node's lease, from cluster version 5. The node then refuses a call that only the role `auditor` would allow.

Keys that can revoke go on working, with the reads that a revoke needs, and so do issuers' renewals. The group cannot tell whether such a key was revoked, by the argument above.
It could refuse them all, but then nobody could cut a root after a loss of power while the store is down, and healthy roots would expire. A wrong cut stops work, and lets nothing act.

So the rest cannot be mended while cuts are promised with the store down. In one history every node restarts while the store is down, and a valid key must cut.
In the other, that key was revoked and the disks were put back. Until the store answers, the nodes see the same bytes in both. Refusing would not even close the hole:
the way out is a vouch, which takes an operator's key, and old disks bring those back too.
Refusing only renewals or lists gains nothing either. Nothing acts until the store has answered, and then the rolled-back nodes exit, so a renewal lets nothing act. And a selector's dry run, which a cut needs, lists the same roots.
[A later decision](../../keys-on-old-disks.md) gave up those cuts, and so closed the second part.

**Cost.** After a restart of the whole control group, auditors get `UNAVAILABLE` until the store has answered or an operator has vouched.

**Tests.** `TestASuspectGroupLetsNoKeyReadThatCannotCut`, and "only the control group is rolled back" in `TestControlRollbackScripts`.
