# A job that resumed its thread skipped the write of a subgraph without checkpoints

Status: fixed.

Found by a second tester of the adapters. Two orders were answered, and the API had one.

**Cause.** The tool calls of all such subgraphs shared one order, which began again in a retry that skipped the finished nodes.

**Fix.** They share an order only under the nearest task that has a checkpoint.

**Cost.** None.

**Test.** `test/cases/adapters/resumed-job-skips-subgraphs-write.py`.
