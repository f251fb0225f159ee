# A Python subgraph with its own settings skipped its write after a resumption

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. Two orders were answered, and the API had one.

**Cause.** A given `configurable` replaces the task's. The subgraph found no parent, and was numbered among its run's graphs, which a resumption counts anew.

**Fix.** A graph without a parent or checkpoints is named after the task that is running in its context.

**Cost.** None.

**Test.** `test/cases/adapters/subgraph-with-own-settings-skips-write.py`.
