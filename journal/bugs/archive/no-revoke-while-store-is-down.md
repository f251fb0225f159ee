# A root acted after the wait for the archive, although its revoke had come during the wait

Status: fixed in part.

**Found by** a tester of disks. The authority lost power while the archive's store was down. The revokes of a root and of a key were refused, and both acted when the store came back. The nodes' logs did not say why they waited.

**Cause.** While the control group [may be on old disks](../../keys-on-old-disks.md), no key is believed, and nothing kept a refused revoke. Keys and views came back at the same moment, so an agent's retry could beat the operator's.

**Fix.** The node keeps the revoke, answers `OUTCOME_UNKNOWN`, and tries it with the caller's key until that is judged. Meanwhile it sends `HoldViews` to the shards that the revoke may reach. Their leaders renew no view, and take no new root, resume or rebind, until the node releases them. A hold only prolongs a wait, and never stops roots that are acting. The node keeps a revoke only for a key that its own disk allows to make it, so a stranger can take no room. It logs the wait after 2 s, and its end.

**What was set aside.** Cutting at once, as 0.5.0 did, lets a key cut that old disks have brought back. Having the shards ask every node before their first view would stop them whenever one node is down.

**Cost.** It needs cluster version 7, and before that the answer is `UNAVAILABLE`, as it was. A kept revoke by selector needs every shard, so while one stays down, the others' roots wait too. `status` names the node, whose restart ends that wait after 10 s. An operator who vouches for old disks makes their keys valid, and so their kept revokes too.

**What is open.** A node keeps the revoke in memory, so its restart drops it, as the case `disks/restart-drops-kept-revoke` shows. Storing it would need a form of the caller's key that can be judged later and cannot be used. By the code, a root can also act first if the node cannot reach the shard's leader for 10 s, or if a leader is elected just as the wait ends. Suspensions, stops of carriers, and revokes whose identity token expires during the wait are not made. No answer is false in any of these cases.

**Test.** `TestARevokeIsKeptWhileKeysAreInDoubtAndItsKeyIsJudgedAfterwards`, `TestAHoldProlongsAWaitForTheArchiveAndBeginsNone`, and the case `disks/no-revoke-while-store-is-down`.
