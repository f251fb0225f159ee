# Checks that follow the promises

Testers found false stops that the independent check had passed. It never named a carrier twice, it took `STALE_VIEW` on a replay for "did nothing", and it had no edges, repair or groups of five.

## Repeated stops

Every final answer to `RevokeCarrier` is now kept. Each stop is repeated at once, after later stops and seals, while its roots leave for the archive, and after the last loss of power. Carriers that only a wider stop, a seal or a revoke has ended are named too.
An answer must cover every root of its carrier, and must never change. The first run [found one that does](bugs/archive/repeated-stop-names-later-roots-revoke.md).
That difference has a check of its own, so that CI can let it pass and still fail on any other.

## Replays

P2 lets only a node that cannot reach the control group refuse a replay. A rule that excused refusals during faults would show nothing, because views go stale during the same faults.
So a refusal must say that the node has lost the control group, or come during a fault that may have kept a node of that service from hearing of the first answer.

The rule takes the node's word, since a crowded machine can starve a node with no fault. It does not judge `UNAVAILABLE`, nor replays through the proxy and the gateway.

## A story was wrong

One story expected a rebound child to run on after its parent's stop. If a racing rebind has moved the parent too, the promise says that the child must stop. The story had copied the old rule, and failed once the product kept the promise.

## More kinds of cluster

Clusters with edges and moved rows, and clusters that repair themselves, play the same stories under the same rules.
Repair moved replicas in the shared layout. In the colocated layout, with seed 3, the check saw no move within 30 s of silence.
We guessed that the silent node was the spare, and aimed that fault at a leader, but the result was the same. The cause is not known.
No answer shows that rows have moved, so the check looks for the live root's name in the archive's packs.
