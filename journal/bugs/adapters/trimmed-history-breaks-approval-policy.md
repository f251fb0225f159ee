# With a trimmed history, the AI SDK's second approved call fails with KEY_REUSED

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** False refusal and loss, in plain use.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** `needsApproval` makes a POST, and the program resumes with a sliding window of messages.

**Seen.** In every run on 09e4ef39, and the control passes. The second approved order is never made, and the run throws KEY_REUSED.

**SDKs of 879eaaa3.** They make all three orders (and each ticket twice), and so does the parent of 8cbbb217. It is a regression of that commit.

**Cause.** `Turn.#approvalStep` keys a policy by the count of tool results in the history. With a window, the second call's check at its resumption gets (0, tool, 1), the first call's step.

**Fix.** An approval's id now names the step of the policy that asked for it, so a resumption counts nothing in the history. A new step also has the approval that began its turn.

**Cost.** An approval's id is 23 characters longer.

**Test.** `test/cases/adapters/trimmed-history-breaks-approval-policy.py`.
