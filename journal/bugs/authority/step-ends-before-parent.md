# A revoke ended a step whose parent lived on, although the new root was empty

Status: fixed in part.

**Found by** a tester of the connectors. The carriers of the step's birth root had had their 100,000 rebinds. The parent moved, the step could not follow, and the revoke ended it.

**Cause.** A step's move counted against the same limit as any rebind.

**Fix.** From version 7, steps have another 100,000 that no other carrier can use.

**Cost.** A root's holdings can be twice as large.

**Open.** A step still ends first if steps use that reserve up too, or if the new root is at twice its limit. [The entry on steps](../../a-step-ends-with-its-parent.md) weighs the options.

**Tests.** [The case](../../../test/cases/connectors/step-ends-before-parent.py). `TestAStepThatFindsNoRoomHoldsUpItsRebindAndNoRevoke` shows the full root.
