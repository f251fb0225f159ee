# A node with an empty disk could not notice an edited upstream

Status: fixed.

**Found by** reading the code. Only a file in the data directory knew the earlier upstream, so a new or wiped node applied the old declarations to the new one.

**Fix and cost.** The control state has that upstream's digest. See [the resolver's account](../proxy/edited-upstream-keeps-resolver.md).

**Test.** `TestANodeNeedsNoFileOfItsOwnToNoticeAnEditedUpstream` in guard/httpguard.
