# A restore said that a whole ledger lacked rows

Status: fixed.

Found by a tester of the operator's tools. If a revoke had waited for a permit, and the sinks were lost before the authority, `ledger export` exited 3 and `bundle` wrote nothing.

**Cause.** A partition noted that no row could follow only when it applied the fence, or in a sweep. It did not when the last permit closed later.

**Fix.** From version 5 it notes that too. It costs one small note for each such revoke and partition.

**Test.** `TestALedgerWhoseRevokeWaitedIsWholeAfterARestore`.
