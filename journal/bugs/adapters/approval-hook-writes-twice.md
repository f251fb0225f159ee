# A write in needsApproval went out again when the approval came

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The API had two tickets, with the OpenAI SDK and with the AI SDK.

**Cause.** Both frameworks ask the policy again at a resumption, and a resumed turn's hooks had new keys.

**Fix.** A policy gets its keys from its tool call: from the call's id in the OpenAI SDK, and from its place in the model's answer in the AI SDK.
The OpenAI SDK knows a boolean `needsApproval` by the identity of the function that it makes of it, so that function is left alone.

**Cost.** The OpenAI adapter replaces a function tool's `needsApproval` and `inputGuardrails` with wrappers.

**Test.** `test/cases/adapters/approval-hook-writes-twice.py`.
