# A job's OpenAI agent with a session repeated its write in a retry

Status: fixed.

Found by a second tester of the adapters. The job succeeded with two orders.

**Cause.** The agent's order was named by the length of its input, and the session had saved the user's message but no tool call.

**Fix.** It is named by the number of tool results in that input.

**Cost.** None.

**Test.** `test/cases/adapters/session-doubles-retried-agents-write.py`.
