# A pipeline read its caller's buffers after it had returned

Status: fixed.

Found by reading the Go guard. A caller that used a payload's buffer again after `Start` had other bytes sent than those whose digest the ledger has.
One that used a result's buffer again after `End` had other bytes stored as the answer.

**Cause.** Both calls return before the work is done, and kept the slices.

**Fix.** Both copy them. **Cost.** One copy of each payload and result.

**Test.** `TestAPipelinesCallerMayReuseItsBuffers`, in guard.
