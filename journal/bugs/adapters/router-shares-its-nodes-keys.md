# A conditional edge's write got the key of its node's write

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. The graph failed with `KEY_REUSED`.

**Cause.** The edge runs in its node's task. The wrapper's step and the step for unwrapped code had one id and two counts.

**Fix.** The step for unwrapped code has an id of its own. One shared count would have given new keys to a wrapped function that its caller retries.

**Cost.** None.

**Test.** `test/cases/adapters/router-shares-its-nodes-keys.py`.
