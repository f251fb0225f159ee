# A LangChain callback handler wrote with another root's token

Status: fixed.

Found by a tester of the adapters. Two roots' runs shared a process, and one root's audit record landed after its revoke was acknowledged.

**Cause.** LangChain for JavaScript runs handlers in one queue for the whole process, and starts each in the context of the handler before it.

**Fix.** The adapter binds each entry of LangChain's queues to its context when the entry is added. Making all handlers awaited was the other choice, but every tracer would then hold up its graph.

**Cost.** The adapter changes a method of a class that LangChain does not export. A queue of the user's own is still unseen, and the guide says to take `current()` before it.

**Test.** `test/cases/adapters/callback-handler-takes-other-roots-token.py`.
