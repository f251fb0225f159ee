# Going back to a proxy's first upstream gave it the other's credential

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. Its jobs' statuses and its declarations were lost too.

**Cause.** What the upstream of node.json had is filed under no URL, so [going back](../secrets/going-back-loses-credential-file.md) did not find it.

**Fix.** The URL is compared with the first upstream's digest, which needs cluster version 5. It costs nothing.

**Test.** `TestTheFirstUpstreamIsKnownByItsURLToo` in internal/core/control.
