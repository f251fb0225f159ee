# A frozen tool makes a fenced OpenAI agent throw TypeError

Status: fixed.

Found by a tester of the fixes to the adapters, as a result of earlier fixes. The run threw, and no order was made.

**Cause.** The adapter assigned its wrappers to the tool.

**Fix.** It wraps a copy of a frozen tool.

**Test.** `test/cases/adapters/frozen-tool-breaks-fenced-agent.py`.
