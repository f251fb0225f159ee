# A node's third attempt starts its failed agent anew

Status: fixed.

Found by a tester of the fixes to the adapters, as a result of earlier fixes. The second attempt failed before it reached the agent, and the third ordered again.

**Cause.** An attempt passed on only the unfinished graphs that it had started itself.

**Fix.** Each attempt begins with a copy of the last one's unfinished graphs, in both languages.

**Test.** `test/cases/adapters/third-attempt-forgets-failed-subgraph.py`.
