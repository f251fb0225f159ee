# One member that is low on disk stops its groups' effects

Status: open.

**Found by** a tester of disks: test/cases/disks/one-low-disk-stops-effects.py. Effects get `OVERLOADED`, though two of three members have room.

**Cause.** It is the rule of [the reserve](../../disk-reserve.md): a group refuses new work while any member that it hears is low.

**Attempt.** A leader refused work only if the members with room were no majority. The script passed. But the low member went on storing effects, filled its disk and exited.
With one more sink killed, a revoke then stayed pending. Under the rule, the same run acknowledged it. So the change was not kept.

**Open.** A log has no holes, so the low member can store a later fence only if it has stored every effect before it.
If the other two take effects, it must either fill its disk and exit, or fall behind for good. After one more fault the group then has no majority that can store a fence, and revokes stay pending.
With the rule, they go on. So the choice is between effects now and revokes after a second fault, and an operator can make the other one by stopping the low node.

Letting the low member fall behind instead was not built, since it ends the same way. Equal disks fill together, so the first to cross would lag just when the group begins to live on its reserves,
and one crash would then hold every revoke. Rebinds are not held back on a low disk.
