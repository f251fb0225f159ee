# One invalid tool call makes an AI SDK run's approved calls fail with KEY_REUSED

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** False refusal and loss, in plain use.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** `needsApproval` makes a POST, and a call with invalid input precedes two good ones in the model's turn.

**Seen.** In every run on 09e4ef39, and the control passes. Neither approved order is made.

**SDKs of 879eaaa3.** They pass this script, and so does the parent of 8cbbb217. It is a regression of that commit. (They file each ticket twice.)

**Cause.** `#approvalStep` first counts the calls whose policy is asked, and at the resumption all calls in the history. The invalid one is only in the second count.

**Fix.** An approval's id now names the step of the policy that asked for it, so a resumption counts nothing in the history.

**Cost.** An approval's id is 23 characters longer.

**Test.** `test/cases/adapters/invalid-call-shifts-approvals-keys.py`.
