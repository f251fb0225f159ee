# A saved subgraph goes on only under its owner

## The problem

LangGraph finds a node's subgraphs by their order. Once [the slots](slots-for-subgraphs.md) were deleted, a resumed node that skipped a subgraph gave that subgraph's checkpoints to the next one.
That was first listed as a fault of LangGraph. A script then stopped a buyer that waited for an approval, and resumed the node without it. The stopped buyer's saved order was sent with its sibling's token, and committed.
It did so in both languages, whether the buyers differed by their delegates or by their own names. A stopped agent must stay stopped, so the adapter cannot leave this alone.

## The options

| option | verdict |
|---|---|
| Bring back the slots | They chose checkpoints for LangGraph, and each of their fixes met another shape of program |
| Begin anew when the checkpoint is another's | A renamed delegate repeats its writes, and an answer without an id goes to another question |
| Refuse only if the former owner is stopped | The stop may come a moment later, and a live sibling's write is still repeated under the second carrier |
| Refuse any node with subgraphs under two carriers | It refuses nodes that never wait, and misses a node that runs one subgraph each time |
| **Record the owner, and refuse a resumption under another** | Chosen. It compares two names, and guesses nothing |

## The design

A subgraph's owner is the names of the delegates and agents between its parent graph and its nodes. It is relative to the parent graph, so a thread may still be resumed in another run or job.
A fenced agent's graph shows its name in the name of a node. The owner's digest is an empty entry in `versions_seen`, which LangGraph copies to later checkpoints and to edits.
A subgraph with memory that gets a new input takes the new owner, since its saved calls are dropped. A checkpoint without an owner is not refused.

## What it costs

An [earlier refusal](bugs/adapters/renamed-delegate-restarts-subgraph.md) of renamed delegates was undone, because the guide then advised a name with the attempt's number. This one refuses the same programs.
A renamed delegate cannot be told from a sibling, and a carrier is now its name, so the new name would escape a stop in the same way. The refusal sends nothing, and the first name can still resume the thread.

Delegates that run side by side in one node race for LangGraph's numbers, so their resumption can be refused although the program has changed nothing. That replaces a silent swap, and stays a known issue.

**Tests.** `test/cases/run stopped-agents-call-runs-as-sibling swap-subgraphs go-by-order renamed-delegate attempts-delegate later-turns-subgraph`. The first ordered the stopped buyer's tea in all four of its scenes without the check.
