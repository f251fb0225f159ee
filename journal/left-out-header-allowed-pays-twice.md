# Allowing a header that was left out changed keys

**Found by** a tester of this release's fixes to the proxy.
After `--allow-headers X-Forwarded-Proto`, a retry got 422 and a sibling paid again.

**Cause.** A request with such a header had passed without it. Once the header counted, the same request had another upstream key.
It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Tried and undone:** keeping such a header out of the upstream key for good. That stopped the sibling's second payment, but [made two tenants' payments one](allowed-tenant-header-merges-payments.md).

**Fix.** A retry gets its first answer, and the change is refused where it could do harm. `service set` asks the service's partitions, and allows such a header only if they have had no request.
A restored cluster counts as having had one. After such an edit of node.json, the proxy refuses the requests that have the header. Making it varying is always safe, and stays allowed.
Refusing only while a root is live was not enough, since a later epoch repeats an earlier one's requests.

**Cost.** A service that has been used cannot be given a tenant's header of that kind. That takes another service.

**What is left.** A service's very first request can slip in between the question and the change. Below cluster version 5, an edit of node.json is not noticed.

**Tests.** `TestAHeaderThatWasLeftOutOfARequestNeverCounts` and `TestAHeaderThatComesToCountLaterChangesNoUpstreamKey` in guard/httpguard.

test/cases/proxy/first-request-races-allowed-header.py shows what is left.
