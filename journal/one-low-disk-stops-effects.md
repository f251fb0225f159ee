# One member that is low on disk stops its groups' effects

**Found by** a tester of disks: test/cases/disks/one-low-disk-stops-effects.py. Effects get `OVERLOADED`, though two of three members have room.

**Cause.** It is the rule of [the reserve](disk-reserve.md): a group refuses new work while any member that it hears is low.

**Open.** No fix was built. A log has no holes, so the low member can store a later fence only if it has stored every effect before it.
If the other two take effects, it must either fill its disk and exit, or fall behind for good. After one more fault the group then has no majority that can store a fence, and revokes stay pending.
With the rule, they go on. So the choice is between effects now and revokes after a second fault, and an operator can make the other one by stopping the low node.

Letting the low member fall behind was weighed again, and again not built. Equal disks fill together, so the first to cross would lag just when the group begins to live on its reserves,
and one crash would then hold every revoke. Rebinds are not held back on a low disk.
