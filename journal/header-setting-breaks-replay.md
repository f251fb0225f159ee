# Changing a header's setting changed what a key stood for

**Found by** a tester of the proxy, who made an allowed header a varying one, as the proxy's own 422 advises. An unchanged retry then got 422,
and a sibling's repeat had another `Idempotency-Key` at the API, which paid twice.

**Cause.** A request's digest had the headers that the present lists named, and the upstream key was made from that digest.

**Fix.** From cluster version 5, the settings keep each earlier pair of lists. Nodes report those of their node.json, so an edit there counts too.

- A key that seems to be reused is also looked up by the digests of those lists, but for any that would overlook a header which counts now.
- The upstream key has a header if it counted when it first passed. So no change moves it.
- A header that began as varying cannot be made to count, since its keys would have to change. `service set` refuses that.
- A header that is refused is part of the digest, so withdrawing one changes no digest.

Fixing the lists for each root at its birth would be better, but a token does not say when its root was born, and an effect never asks the authority.
Refusing every change would have left no way to mend a header that was allowed by mistake.

**Cost.** A header that was allowed first and made varying later may differ between retries, but siblings that send different values are still separate effects,
as they were before the change. A reused key takes one more admission for each earlier list that gives another digest.

**Still open.** Nothing refuses an edit of node.json that makes a varying header count, and a restore does not bring back the earlier lists.

**Tests.** `TestAChangeOfTheHeaderListsChangesNoKeysMeaning` and `TestAnEditOfTheHeaderListsInNodeJSONChangesNoKeysMeaning` in guard/httpguard.
