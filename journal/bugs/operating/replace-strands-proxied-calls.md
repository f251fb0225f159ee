# Replacing a running sink stranded its proxied calls

Status: fixed in part.

**Found by** a tester of the operator's tools. The API answered three calls with 200, and their permits stayed open for a person.

**Cause.** A node that is removed, or is given another address, can no longer settle, and nothing made its proxy finish first.

**Fix.** Both changes are refused while the node reports calls under way. That alone would race on a busy proxy, so a node whose replicas have all been moved refuses every request at its services' ports, and does not count it.

**A first fix was not enough.** It let such a node give replays. To look for one, the proxy admitted each request with a key, so it went on opening permits, and those requests held up the removal.
Two testers saw permits stranded on a busy proxy, in 4 of 15 runs and in 3 of 4.

**Cost.** `node replace` must be run again if a call outlasts the move. A node that `node move` has emptied serves no service any more, not even a replay.

**What is left.** Nodes of an earlier release report no calls.

**Test.** `TestANodeIsNotRemovedDuringItsProxysCalls` in guard/httpguard.

A tester then found that an emptied node still said that it was ready, so a balancer kept sending it calls. `/readyz` is now 503 there, if the node has a port for the service. `status` does not mention it.

A call could also begin just as `set-address` moved its node. The command now [drains the node first](../../repair-without-a-person.md#draining-a-node-before-it-is-cut-off), which `TestANewAddressStrandsNoCall` checks.
