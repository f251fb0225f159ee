# An approved AI SDK run ends with REVOKED under a live root

Status: fixed.

**Found by** a tester of the fixes to the adapters.

**Kind.** False stop, with no fault and no retry.

**Promise.** A program that followed the guides of 879eaaa3 keeps working.

**Trigger.** `needsApproval` asks a fenced agent that only reads. A long-lived root seals while the person thinks, and the approval comes in the same run.

**Seen.** In every run on 09e4ef39, and the control passes. `runs.run` throws REVOKED, and the approved order is never made. The same program with the OpenAI SDK and a live state passes.

**SDKs of 879eaaa3.** They pass this script, and so does the parent of 8cbbb217. It is a regression of that commit.

**Cause.** The policy is asked again at the approval, and `#approvalStep` now gives it the same step. Its agent so gets the carrier that was finished at its first answer. That finish should be held back, as LangGraph's `finishLater` does.

**Fix.** The agents and delegates that a check starts are marked finished once it has asked for no approval, or else with the run. The OpenAI adapter does the same.

**Cost.** If the run ends while it waits, and the check is never asked again, those carriers keep their places in the root.

**Test.** `test/cases/adapters/approvals-check-meets-sealed-agent.py`.
