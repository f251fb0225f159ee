# An amendment got no revision until somebody asked

Status: fixed.

Testers of the archive, of the authority and of load each found it. An outcome was amended while its root was live, or the node that took the amendment died.
No revision and no `certificate.revised` followed, lists called the carrier indeterminate, the root never left the nodes, and a restore lost the amendment.

## Cause

The revision was owed only in the memory of one node, which forgot it if the root was not final, or after one failure.

## Fix

A shard's leader names its final roots with an `unknown` outcome, in turn and for as long as they have one. Its node asks their partitions, and makes the revisions.
The list follows from the stored records, so it needs no new version, and it finds the roots that earlier releases left stale.

At first the leader's node revised at once, beside the node that was taking the amendments, and `TestOnRealProcesses` counted five revisions where four may be.
It now waits two seconds, and revises only if nobody else has. The first try at that compared the evidence, which no revision changes.
A second reader saw it. `TestTheLeaderRevisesUnaskedOnlyIfNoOtherNodeDoes` shows the difference.

## Cost

A new leader reads the records of the final roots that are still on its nodes, at about 10,000 a second. Each such root is asked about every 5 s, up to 32 a second for a shard.
`certificate.final` still comes first, with the count from before the amendment.

A revision follows its amendment by about a second, or by a turn of the list after a fault. If the cluster is lost in between, the restored certificate still says `unknown`.

## Tests

`TestAnAmendmentUnderALiveRootReachesTheArchiveUnasked` and `TestAShardNamesARootWithAnUnknownOutcomeUntilItIsAmended`.
