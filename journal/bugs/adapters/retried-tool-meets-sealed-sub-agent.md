# A retried tool met its own sub-agent sealed

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The sub-agent got `REVOKED` under a live root.

**Cause.** The retry gets the first attempt's carrier, which was marked finished at its answer.

**Fix.** A sub-agent is finished with its caller, or when the outermost graph returns or fails.

**Cost.** Up to 300 agents that have answered keep their places in the root meanwhile, and for good if the process is killed.

**Test.** `test/cases/adapters/retried-tool-meets-sealed-sub-agent.py`.
