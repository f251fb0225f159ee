# A graph that middleware runs after a tool call gets the names of the one before it

Status: fixed.

Found by a tester of the fixes to the adapters, as a result of earlier fixes. A hook ran a graph before and after its tool call, and the second graph's equal write was skipped.

**Cause.** The start of a tool call reset the numbering of all the task's graphs, also those of the hooks.

**Fix.** The earlier counts come back when the tool call ends, in both languages.

**Test.** `test/cases/adapters/hooks-second-graph-skips-write.py`.
