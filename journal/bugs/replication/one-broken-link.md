# One broken link stopped live roots

Status: fixed.

**Found by** a tester of the cluster under load. Two of three machines could not reach each other. After 35 s, 6 of 30 live roots had no effect, and 2 of 30 revokes were pending.

**Cause.** A partition's leader on one machine and a shard's on the other each kept their majority through the third, and talked to each other only directly. So did two shards, and a node with the control group's leader.

**Fix.** Since version 5, every call goes through one of the authority's nodes while its leader does not answer directly (internal/replica/detours.go). The link may be broken in one direction or both.
A request is still sent once, by one way, so the rules for calls are unchanged, and the models' network already allows any such delay.

**Not chosen.** A leader that hands over may lose another caller by that. A sink that passed frames on could speak for the authority.

**Cost.** A node that owes an answer for 0.2 s is asked for an echo five times a second, and after 0.4 s also through each of the authority's nodes. During a detour, effects' payloads can pass through such a node.

**Limits.** Calls take about a second to find the detour. Raft's own frames take none, so a replica across the link from its leader lags until it is mended.

The simulator's seeds take detours. Its scripts do not, since they cut one link to keep two nodes apart.

**Tests.** `TestCallsGoAroundABrokenLink`, `TestADetourThatBreaksIsReplaced` and `TestOnlyTheAuthoritysNodesPassCallsOn`.
