# Swapped nodes passed for a repeat if the first had once been a member

Status: fixed.

**Found by** a tester of the command line. A replica had once left sink-0. Later `node move --from sink-0 --to sink-1`, swapped, said "has moved", and `node replace sink-0 sink-1` removed the empty sink-0 for good.

**Cause.** [The earlier fix](../authority/slips-exit-0.md) took any former member for proof of a repeat. The map does not say who took its place.

**Fix.** The audit log does. If the first node held nothing to move, the command looks there for the same move or replacement, and exits 1 without one. A true repeat of a move now says "had already left".
Refusing every such command would have broken "if you interrupt it, run it again", and a new field in the map would have changed replay.

The API's `MoveReplica` and `ReplaceNode` still answer such a call with the unchanged map, and remove nothing. A swapped `--dead` was already refused, since the "dead" node answers or the other does not.
A replacement between two empty nodes still removes the first.

**Cost.** One more call for the cluster's health, and for a repeat a search of the audit log. `node replace` no longer removes a node that `node move` has emptied: `node remove` does.

**Test.** `TestSwappedNodesAreToldFromARepeat`.
