# A run that a plain agent's tool started was never finished

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. Its carriers stayed in the root.

**Cause.** Its graph took itself for the thread's top graph, and saw the outer graph's task waiting.

**Fix.** A graph that LangGraph nests under a task from outside the run reads no state of the thread.

**Cost.** None.

**Test.** `test/cases/adapters/run-inside-plain-agent-never-finishes.py`.
