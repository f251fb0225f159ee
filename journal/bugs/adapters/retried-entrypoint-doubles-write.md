# A retry policy on an entrypoint repeats the writes of its finished tasks

Status: open.

Found by a tester of the clients. In Python the API got the order twice.

**Cause.** LangGraph goes on counting an entrypoint's calls in a retry, and a task's id comes from that count. The source for JavaScript does the same.

**Open.** Two fixes were considered, and neither was built. Resetting the count would hand the retry its tasks' saved results and errors, [the mistake that was made for subgraphs](retried-node-gets-subgraphs-old-answer.md).
Naming a task by its place within the attempt needs the count at the attempt's start, and the Python adapter has no hook there. Put the policy on the tasks instead.

**Test.** `test/cases/adapters/retried-entrypoint-doubles-write.py`.
