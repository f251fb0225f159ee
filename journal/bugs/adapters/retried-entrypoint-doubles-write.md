# A retry policy on an entrypoint repeats the writes of its finished tasks

Status: fixed.

Found by a tester of the clients. In Python the API got the order twice.

**Cause.** LangGraph goes on counting an entrypoint's calls in a retry, and a task's id comes from that count. The source for JavaScript does the same.

**Fix.** A called task is named by the id that LangGraph would give it at its place within its caller's attempt. A resumption counts from the start, so it has that very id. An equal write gets its first answer, and one that differs is a new effect.
Resetting LangGraph's count was rejected, since it would hand the retry its tasks' saved results, [the mistake that was made for subgraphs](retried-node-gets-subgraphs-old-answer.md).

**Cost.** The adapter repeats LangGraph's hash of a task's id. It wraps the call of a task in Python, and `RunnableSequence.invoke` in JavaScript.

**Test.** `test/cases/adapters/retried-entrypoint-doubles-write.py`. `retried-callers-other-task-resumes.py` fails if the hash differs from LangGraph's.
