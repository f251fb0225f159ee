# A sink's node promised a revoke that it could not make in time

Status: fixed.

**Found by** a tester of kept revokes, which were never released.

**Cause.** It is fault 4 in [the account of that attempt](no-revoke-while-store-is-down.md#how-it-broke).

**Fix.** Nodes no longer keep revokes, and the control group does, by the design in that account.

**Test.** The case `disks/sink-cannot-hold-views`.
