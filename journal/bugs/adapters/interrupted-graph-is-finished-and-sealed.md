# A run whose node waited for an approval was finished, and lost to a seal

Status: fixed.

Found by a tester of the adapters. The approved run got `REVOKED` under a live root.

**Cause.** A graph returns normally at an interrupt, and a run looked only for unfinished agents.

**Fix.** A graph with a checkpointer holds its run or delegate open from its start. It lets go only if its thread has no task left at the end, which also covers `interrupt_before` and unwrapped nodes.

**Cost.** A run that stops reading a graph's stream early stays unfinished.

**Test.** `test/cases/adapters/interrupted-graph-is-finished-and-sealed.py`.
