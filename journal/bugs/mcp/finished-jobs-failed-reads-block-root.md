# Finished jobs' failed reads make the gateway refuse every new carrier's reads

Status: fixed.

**Found by** a tester of the MCP gateway. Under `--reads-have-no-effects`, each of 4,200 jobs of one root made a read that a stdio server answered with -32603, and then finished. After that every new job's read got `UNAVAILABLE`, also for a file that exists, and still did after 15 quiet seconds. The refusal says "finish the carriers that are done" and "try again with the same key". All of them had finished, so neither helps. A live root's reads must be served, and a root whose carriers finish is meant to last. The case takes up to two minutes on a crowded machine.

**Cause.** `lastingSpares` refuses reads from 4,096 spares, and `outlastRead` ends a spare at a seal or a fence, but not at a finish. A root that is under half full has no first seal, so with the default limit the refusal begins before any seal can end it.

It is new since 0.6.0, which serves the read. The refusal came with b1430ee3.

**What that fix missed.** The refusal now advises a new root, which does help. A finish fences nothing, so to end a spare there would let a late helper outlive a revoke, which is worse than this refusal. No other fix was tried.

**Test.** [The case](../../../test/cases/connectors/finished-jobs-failed-reads-block-root.py).

**Later.** [A declared read is believed](../../declared-reads-are-believed.md) to start no helper, and gets no spare.
