# A declaration about an edited upstream ended the old one's permits

Status: fixed.

**Found by** a tester of the proxy. After the upstream was edited in node.json, `--final-status 202`, which was true of the new one, ended a permit
whose mail was still queued at the old one.

**Cause.** Every upstream from node.json had the same empty place, so their permits could not be told apart.

**Fix and cost.** See [the resolver's account](edited-upstream-keeps-resolver.md).

**Test.** `TestADeclarationAboutAnEditedUpstreamEndsNoOlderPermit` in guard/httpguard.
