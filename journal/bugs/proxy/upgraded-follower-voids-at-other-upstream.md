# A node voided an attempt at another upstream than it had gone to

Status: fixed.

**Found by** a tester of [another fix](upgraded-follower-never-voids.md). A sink had an attempt open at a paused embedded upstream, and restarted with another `upstream` in `node.json`.
It voided the attempt there, the revoke was acknowledged, and the first upstream then committed. That needed no upgrade if the node led.

**Cause.** A node's mark, or its lock, proved which guard had admitted an attempt, and not where it went. A handler's resolver with no claim had the same fault.

**Fix.** The mark has a tag of the node's `upstream`, and a resolver with no claim voids only attempts with its own tag. Those of 0.4.0 have none, so they wait.
Nodes may know one upstream by different addresses, and the leader then has another tag. So each node also resolves the attempts that it has left open itself, which its sweep for dead holders lists.

**Not built.** An address in the stand-in's void scope would have mended only the stand-in.

**Cost.** 13 bytes in a node's holders. After an edit, open attempts need the old address, a claim, a declaration or a person.
With different addresses, an attempt waits up to 5 s more, and for as long as its node is down or paused.

**Limits.** The tag knows only the text in `node.json`. A program that takes its address from elsewhere must name it in a void scope. A claim is its owner's word, at any address.

**Tests.** `TestANodesResolverVoidsOnlyTheAttemptsOfNodes` and `TestAFollowerVoidsItsOwnAttemptsAtItsOwnPlace` in guard. The first no longer allows an attempt of 0.4.0 to be voided.
