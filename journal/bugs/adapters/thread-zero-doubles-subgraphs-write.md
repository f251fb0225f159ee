# In the thread 0, a retried node's subgraph repeated its write

Status: fixed.

Found by the fixer of the adapters, whose trial numbered its threads from 0. In Python, that thread alone ordered twice.

**Cause.** LangGraph makes a string of every thread's id but 0 when it saves, and of every id when it reads a state. So the adapter found no first attempt in an `InMemorySaver`.

**Fix.** The adapter gives LangGraph that id as a string.

**Cost.** Inside a run, nodes see the id `"0"`. A program that also invokes that thread outside a run must give the string there.

**Test.** `test/cases/adapters/thread-zero-doubles-subgraphs-write.py`.
