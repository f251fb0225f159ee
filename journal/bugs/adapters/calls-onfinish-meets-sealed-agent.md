# The onFinish of an agent's call ran under a finished carrier

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. After a seal its write got `REVOKED`, which the AI SDK swallowed.

**Cause.** The SDK runs a call's callback beside that of the settings, which finished the agent.

**Fix.** The adapter waits for both before the finish.

**Cost.** None.

**Test.** `test/cases/adapters/calls-onfinish-meets-sealed-agent.py`.
