# A header that 0.4.0 made varying changed keys when it counted again

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. After `--replace`, a retry got 422, and a sibling paid again.

**Cause.** It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Fix.** Only the first list that passed a header decides whether it is in the upstream key.

**Test.** `TestAHeaderThatComesToCountLaterChangesNoUpstreamKey` in guard/httpguard.
