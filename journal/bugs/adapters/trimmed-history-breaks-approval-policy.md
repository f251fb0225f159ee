# With a trimmed history, the AI SDK's second approved call fails with KEY_REUSED

Status: open.

**Found by** a tester of the fixes to the adapters. No fix has been tried. The change that caused it stays, since this failure is loud and [the bug that it fixed](approval-hook-writes-twice.md) doubled a write in silence.

**Kind.** False refusal and loss, in plain use.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** `needsApproval` makes a POST, and the program resumes with a sliding window of messages.

**Seen.** In every run on 09e4ef39, and the control passes. The second approved order is never made, and the run throws KEY_REUSED.

**SDKs of 879eaaa3.** They make all three orders (and each ticket twice), and so does the parent of 8cbbb217. It is a regression of that commit.

**Cause.** `Turn.#approvalStep` keys a policy by the count of tool results in the history. With a window, the second call's check at its resumption gets (0, tool, 1), the first call's step.

**Test.** test/cases/adapters/trimmed-history-breaks-approval-policy.py, which is expected to fail.
