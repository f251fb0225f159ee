# Allowing a header that was left out changed keys

**Found by** a tester of this release's fixes to the proxy.
After `--allow-headers X-Forwarded-Proto`, a retry got 422 and a sibling paid again.

**Cause.** It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Fix.** Such a header never enters the upstream key. Siblings whose requests differ only in it, with one key, are therefore one effect, as they were before.

**Test.** `TestAHeaderThatComesToCountLaterChangesNoUpstreamKey` in guard/httpguard.
