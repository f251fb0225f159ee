# After two authority nodes had moved, one empty disk kept the cluster down

Status: fixed.

**Found by** a tester of the operator's tools. Two authority nodes had been replaced. All nodes then lost power, and the third came back with an empty disk. Nothing served again.

**Cause.** The empty node starts from the map of `init`, which had no address that was still good. Only the control group's leader sent its state to silent nodes,
and there is no leader until the empty node has answered the others' polls.

**Fix.** An authority node without a lease sends its state along when it asks other authority nodes for a newer one.

**Cost.** While the control group is down, each authority node sends the state to three others twice a second.

**Test.** `TestAnAuthorityNodeWithoutALeaseOffersItsState`.
