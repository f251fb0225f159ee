# Allowing a header that was left out changed keys

**Found by** a tester of this release's fixes to the proxy.
After `--allow-headers X-Forwarded-Proto`, a retry got 422 and a sibling paid again.

**Cause.** It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Fixed:** the retry. It gets its first answer.

**Tried and undone:** keeping such a header out of the upstream key for good. That stopped the sibling's second payment, but [made two tenants' payments one](allowed-tenant-header-merges-payments.md).

**Open.** The proxy cannot tell whether a request was ever sent without the header. A fix must apply the new list only to roots that are created after the change, or refuse the change.
test/cases/proxy/left-out-header-allowed-pays-twice.py shows it.

**Test.** `TestAHeaderThatComesToCountLaterChangesNoUpstreamKey` in guard/httpguard.
