# An AI SDK agent's parallel tool calls with one id became one effect

Status: fixed.

Found by a tester of the adapters. Three tools reported an order, and the API got one.

**Cause.** A step was made from the number of earlier results and the call's id, and both were equal.

**Fix.** A repeated pair also gets its ordinal. The first call keeps its key.

**Cost.** None.

**Test.** `test/cases/adapters/parallel-calls-with-one-id-merge.py`.
