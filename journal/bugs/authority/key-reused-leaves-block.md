# A revoke got `KEY_REUSED`, and its block stood

Status: fixed.

**Found by** a tester of request ids. Two revokes with one id arrived together, and one had `block`. That one was refused, yet its block refused new roots, in 20 of 20 tries.

**Cause.** The block is set before the roots are matched, and the id is pinned to those roots afterwards. The other call could take the id in between.

**Fix.** The answer is then `OUTCOME_UNKNOWN`, and says that the block is set and that no root was revoked. Claiming the id first would need a new kind of pin. It costs nothing.

**Test.** "a block races for its request id", in `TestOnRealProcesses`. `Unblock` had [the same race](refused-unblock-lifts-block.md).
