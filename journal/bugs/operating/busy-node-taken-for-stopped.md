# A busy node was taken for stopped, and cut off from its calls

Status: fixed.

Found by reading, after `set-address` had passed in a test while the node had a call under way. That most likely had [another cause](../proxy/hang-up-skips-the-checks.md).

**Cause.** `set-address`, `node remove` and `node replace --dead` take a node that misses one inspection for stopped, and a stopped node has no calls.
A second of delay was enough.

**Fix.** Before such a change passes, the silent node is asked for two more seconds. If it answers, the check begins again, or is refused.

**Cost.** These commands take two seconds longer for a node that is down.

**Test.** `TestANodeThatMissesAnInspectionIsNotTakenForStopped`. It calls new code, so it was not seen to fail.

A node that was paused for longer still counted as stopped. `set-address` and `node remove` now [ask the partitions about its permits](../../repair-without-a-person.md#draining-a-node-before-it-is-cut-off), which `TestANewAddressStrandsNoCall` checks.
