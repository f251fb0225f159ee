# A chain's later task that was given its sender's headers ran under the sender's carrier

Status: fixed.

Found by a tester of the adapters. Three tasks succeeded, and the API got two orders.

**Cause.** A header was taken for a retry's unless it was that of the task that was sending just then.

**Fix.** A worker adds a header with a digest of the task's name, id and depth of replacement. A token is kept only for that task. Encrypting the id with the token was rejected, since workers of 0.6.0 could not read it.

**Cost.** None.

**Test.** `test/cases/adapters/forwarded-headers-skip-chain-task.py`.
