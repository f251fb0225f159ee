# Allowing a header that was left out changed keys

Status: fixed in part.

**Found by** a tester of this release's fixes to the proxy.
After `--allow-headers X-Forwarded-Proto`, a retry got 422 and a sibling paid again.

**Cause.** A request with such a header had passed without it. Once the header counted, the same request had another upstream key.
It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Tried and undone:** keeping such a header out of the upstream key for good. That stopped the sibling's second payment, but [made two tenants' payments one](allowed-tenant-header-merges-payments.md).

**Fix.** A retry gets its first answer, and the change is refused where it could do harm. `service set` asks the service's partitions, and allows such a header only if they have had no request.
A restored cluster counts as having had one. After such an edit of node.json, the proxy refuses the requests that have the header. Making it varying is always safe, and stays allowed.
Refusing only while a root is live was not enough, since a later epoch repeats an earlier one's requests.

**Cost.** A service that has been used cannot be given a tenant's header of that kind. That takes another service.

**The race.** A service's very first request could slip in between the question and the change. Asking again afterwards would not do, since a sibling may have paid by then.
So `service set` first stores a hold, waits until every proxy knows it, and then asks. A proxy looks for a hold after each admission, so a request either sees it or is counted.
The change is made only if its own hold has lasted, and ends it.

That costs one more change of the control state, which the audit log has as `hold-requests`, and needs cluster version 5. A request with any left-out header gets 503 meanwhile.
If the node that serves the command dies in between, [the hold expires](../mcp/hold-outlives-its-command.md).

**What is left.** Below cluster version 5, an edit of node.json is not noticed.

**Tests.** `TestAHeaderThatWasLeftOutOfARequestNeverCounts`, `TestAHeaderThatComesToCountLaterChangesNoUpstreamKey` and those of leftout_test.go in guard/httpguard, and `TestAChangeNeedsItsOwnHold` in internal/core/control.
