# A middleware that recorded each attempt made a successful retry fail

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. Its second record got `KEY_REUSED`, and the model heard that the tool had failed.

**Cause.** A hook's writes were numbered from the start in each attempt at a tool call.

**Fix.** A hook keeps one step for a whole attempt at its task, so its writes go on counting.

**Cost.** None.

**Test.** `test/cases/adapters/audit-middleware-fails-retried-tool.py`.
