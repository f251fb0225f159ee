# A mass revoke took sinks to five times their memory limit

Status: fixed in part.

**Found by** a tester of overload. 15,000 roots at 64 services were revoked by label. Sinks with a limit of 300 MiB reached over 1,500 MiB, most of it decoded deliveries.

**Cause.** A shard could have 3,072 items under way to each partition, with no bound for the node that hosts them all. A sink also kept the waiting deliveries that their shard had given up and sent again.

**Fix.** The busy feeds of a node's partitions divide 12,288 items equally, down to 48 each. A sink drops a delivery that has waited for longer than its shard does.

After that change the sinks peaked at 388 MiB, but the case still failed, with 737 MiB on the node that served the call. By the code, that node held a wait for each partition of each root, and then copied them all. A large call now drops at once the waits that its answer has no room for.

The authority nodes then still had 544 to 625 MiB, since nothing bounded the leaves that a shard gathered. They now come [in lots](../../a-mass-revoke-in-lots.md), and the case `stress/mass-revoke-fills-authority` passes with 295 to 342.

**What is open.** The first case allows twice the container's 353 MiB. The sinks still have up to 386 MiB, so such a container would be killed.

**What was set aside.** With one window that partitions wait for, a silent partition could have kept the others' fences back, so each gets a smaller share and none waits. Dropping a delivery when its offset comes again can loop, because the shard answers each such refusal with one more copy. The window does not follow the sink's memory, which a shard does not know.

**Cost.** With more than four busy partitions on a node, a mass revoke takes more and smaller entries. A shared log applies only 3,072 items at a time, so it still has work waiting. The rate of fences was not measured.

**Test.** `TestTheBusyPartitionsOfANodeShareItsWindow`, `TestDeliveriesThatTheirShardHasGivenUpDoNotPileUp`, `TestALargeRevokeDoesNotHoldEveryWaitOfEveryEpoch`, and the case `stress/mass-revoke-passes-memory-limit`.
