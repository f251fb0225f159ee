# An old disk joined on a stale keepsake

Status: fixed.

**Found by** a reader of the assumptions, and shown by a tester of the disks. sink-2 was cut off. sink-0 was killed, started on another machine, got a true vouch, and confirmed ten effects with sink-1.
It was later started on its first machine's disk. sink-2 confirmed that machine's [keepsake](../../keepsakes.md), and the ten effects were lost.

**Cause.** The keepsake's rule takes it that any later run has met one of the confirming voters. A vouched run need not have. The model assumed the case away, and the promises listed it under operators who lie.

**Fix.** A vouch is refused while the silent voters that may still run would make a majority with the replica. The operator names the stopped ones with `--stopped`, and a member that has stopped forgets the runs that it met.
This rule contains [the one for a farewell's witnesses](farewell-outlives-a-vouch.md), which is deleted. model/keepsake.pml now has the rule in place of the assumption.

| option | why not |
|---|---|
| Log the vouch in the group | sink-2 hears nothing between the two starts |
| Let a keepsake lapse | It only narrows the gap, unless every vouch waits as long |
| Ask only if the machine has changed | A machine's name can move with its volume |

**Cost.** The usual vouch in a group of three now needs `--stopped`. If the silent member can be neither reached nor stopped, the group stays down.

**Tests.** "a run on another machine is vouched for" in `TestKeepsakeScripts`, `TestVouchingEndsTheWaitForADeadMember`, and test/cases/disks/stale-keepsake-lets-old-disk-join.py.
