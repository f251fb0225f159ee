# Slots for subgraphs

**Overruled.** [The program now names its writes](the-program-names-its-writes.md), and the slots are deleted.

**Problem.** LangGraph numbers a task's subgraphs as they arrive, and goes on counting in a retry. The number picks a subgraph's checkpoints, and the adapter's names and keys came from it too.
Three fixes each added a rule or a counter, and each met another shape of program. All of them lived in one process's memory, so a resumption forgot them.

**Design.** Two questions are now kept apart.

- *Which graph is this?* Its **owner** is the hook, tool call and delegates that lead to it from its task, with its count among the graphs of that scope. A sibling that is skipped or comes earlier changes nothing.
- *Where are its checkpoints?* Each of LangGraph's numbers is a **slot**, whose checkpoints record its owner. An owner resumes its latest slot or takes a free one, and its first slot gives it its names for good.

A graph without checkpoints needs no slot, and is named by its count. A slot of 0.6.0 has no owner, and goes to the graph that arrives at its number, so its keys stay.
A retry resumes a slot only if its graph has the same input, and still runs or has failed after it acted. Otherwise the graph begins anew, as in plain LangGraph.

The record is an empty entry in the checkpoint's `versions_seen`. A checkpointer may drop metadata, but it must keep that map, and LangGraph copies it to later checkpoints and to an edit's.

**Rejected.** A number hashed from the owner would need no record. But `getState` finds only the subgraph with the number 0, and the threads of 0.6.0 would lose their checkpoints.

**Cost.**

- A subgraph with checkpoints reads each of its task's stored slots once. It also reads one or two empty ones, and four more in a retry or a resumption. This was not measured.
- The Python adapter wraps `PregelLoop._first`. The one for JavaScript gives LangGraph a proxy of the checkpointer.
- A delegate must have the same name in a resumption. Under another name it already had other keys, and now its subgraph also [begins anew](bugs/adapters/renamed-delegate-restarts-subgraph.md).
- An agent with `checkpointer: false` in a node's second delegate has another carrier's name than in 0.6.0.

**Tests.** `test/cases/run subgraph named-delegate upgrade`.
