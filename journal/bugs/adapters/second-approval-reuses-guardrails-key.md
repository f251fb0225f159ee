# Two resumptions in one turn of the model gave their guardrails the same keys

Status: fixed.

Found by a second tester of the adapters. The second approved order was never made.

**Cause.** A guardrail's keys came from the number of the model's turn.

**Fix.** They come from its tool call, [as a policy's do](approval-hook-writes-twice.md).

**Cost.** None.

**Test.** `test/cases/adapters/second-approval-reuses-guardrails-key.py`.
