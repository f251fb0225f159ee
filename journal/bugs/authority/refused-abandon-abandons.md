# A refused `permit abandon` had abandoned a permit

Status: fixed.

**Found by** a tester of the core. `permit abandon GOOD MISTYPED` said "nothing was abandoned". The good permit was abandoned, and its revoke ended as forced.

**Cause.** Permits that are not open are sent first, so that a wrong one stops the list. A guard's permit has another spelling in people's lists than `Admit` gave it, so it was taken for one that is not open.

**Fix.** Both spellings are looked up. The advice after a partial abandonment now says to name permits, since an attempt's id is known only while it is open.

**Cost.** None.

**Test.** `TestOnRealProcesses/a_wrong_permit_beside_a_guard's`.
