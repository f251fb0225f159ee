# Where the authority's CPU goes

## The problem

At 120,000 effects a second of `real-fleet`, the authority's three nodes took 3.2 cores for about 60,000 spawns. That is 27 µs an effect, against a floor of 5.

This is a profile of that run at d8cc11fb, with the kernel. Each of its 7,562 samples is counted once. The sinks' shares of the same parts are beside it.

| part | share, % | µs an effect | the sinks' share, % |
|---|--:|--:|--:|
| Go's scheduler: waking, spinning, polling and sleeping | 10.0 | 2.7 | 4.9 |
| the log | 7.2 | 1.9 | 3.3 |
| reading and decoding peers' frames | 5.2 | 1.4 | 2.6 |
| writing to peers | 4.4 | 1.2 | 2.1 |
| Raft and the replica | 5.0 | 1.4 | 6.4 |
| the leader's steps | 3.7 | 1.0 | |
| the runners and the calls between groups | 2.2 | 0.6 | 4.8 |
| **rounds and messages** | **37.7** | **10.2** | |
| reading callers' frames, and the door | 5.6 | 1.5 | |
| checking and queueing spawns, with their MACs | 7.9 | 2.1 | |
| planning them at the leader | 3.8 | 1.0 | |
| applying them, on three nodes | 9.8 | 2.6 | |
| minting and answering | 8.4 | 2.3 | |
| **spawns** | **35.5** | **9.6** | |
| decoding entries, and applying their other commands | 9.8 | 2.6 | |
| the other calls | 3.7 | 1.0 | |
| the archive and the store | 2.8 | 0.8 | |
| certificates | 2.0 | 0.5 | |
| **roots and revokes** | **18.3** | **4.9** | |
| the collector | 7.3 | 2.0 | 4.9 |
| the rest | 1.4 | 0.4 | |

Allocation is 9%, spread over these rows. No caller has over 0.5%. The MACs themselves are 2.1%, and waiting for manifests' memory is 3.3%.

**The rounds are not all the spawns'.** With no spawn at all, 77 revokes a second and their rebinds kept the three nodes at 0.7 cores, with 250 syncs a second on each. A commit that a revoke waits for goes to both followers, and shares no round.

## What was tried

| change | result | kept |
|---|---|---|
| [Fewer rounds and messages](rounds-on-a-crowded-machine.md) | 9% less CPU in a small crowded run | yes |
| Huge pages | 5%. In two runs at 60,000 spawns a second, one of two like nodes had them: 0.658 cores against 0.712, and 0.681 against 0.702 | yes, with four or more services |
| Comparing MACs without a function value, which the compiler did not inline | checking and minting took 1.82, 2.06 and 2.18 µs, against 2.20, 2.20 and 2.41 | yes |
| Reading ahead one more line of a root's record | that miss was 0.8 to 1.2% in two profiles; not timed | yes |
| Two threads for each node | 13% less CPU, but a hurried commit took 6.7 ms against 5.2 | no |

## What stands in the way

No part has more than a tenth, and two fifths of the rounds' cost is the kernel's. These are estimates from the table, and none was built.

- **One sync for a node's own round and its neighbour's** would save a third to a half of the log's 7%. It needs all three nodes to begin their rounds together, or an acknowledgement to wait for the follower's own round.
- **Taking the slower follower's acknowledgement without waking a runner** would save about 2%, but a follower that is catching up needs those wake-ups.
- **[Generated codecs](packed-spawns.md#generated-codecs)** would save about 4%.

The slowest certificates did not come from this CPU. In a cut of the storm at 90,000 effects a second, the slowest twentieth met these things, beside the share of all 928 that did. Other work used the same disk.

| while the revoke was young, some node had | the slowest twentieth, % | all, % |
|---|--:|--:|
| a sync of over 3 ms, at a sink | 91 | 34 |
| the same at the authority | 72 | 19 |
| a turn of over 2.5 ms, at a sink | 45 | 14 |
| a collection, at a sink | 23 | 4 |
| a collection, at the authority | 4 | 0 |
