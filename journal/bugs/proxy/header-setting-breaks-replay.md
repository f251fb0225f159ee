# Changing a header's setting changed what a key stood for

Status: fixed.

**Found by** a tester of the proxy, who made an allowed header a varying one, as the proxy's own 422 advises. An unchanged retry then got 422,
and a sibling's repeat had another `Idempotency-Key` at the API, which paid twice.

**Cause.** A request's digest had the headers that the present lists named, and the upstream key was made from that digest.

**Fix.** From cluster version 5, the settings keep each earlier pair of lists. Nodes report those of their node.json, so an edit there counts too.

- A key that seems to be reused is also looked up by the digests of those lists. If a list overlooked a header that counts now, another request could have
  that digest, so the row must show that it is from that time: a kept answer says how often the lists had changed.
- The upstream key has a header if it counted when it first passed. So no change moves it.
- A header that began as varying cannot be made to count, since requests that differ in it would share a key. `service set` refuses that,
  and after such an edit of node.json the proxy refuses the requests that have it.
- A header that is not allowed is part of the digest, so withdrawing one changes no digest.
- Below version 5, a change of the varying headers is refused.

Fixing the lists for each root at its birth would be better, but a token does not say when its root was born, and an effect never asks the authority.
Refusing every change would have left no way to mend a header that was allowed by mistake.

**Cost.** A header that was allowed first and made varying later may differ between retries, but siblings that send different values are still separate effects,
as they were before the change. A reused key takes one more admission for each earlier list that gives another digest.

**What the first fix missed,** as its tester found. It took allowing a header for harmless, but one that was left out had passed before. It let a header into the key
that counted only now. It took changes during an upgrade with no record. And it digested a header that the credential sets, so a new credential broke retries.

**Fixed later:** [a restore](../archive/restore-forgets-header-lists.md) forgot the earlier lists, and [allowing a header that was left out](left-out-header-allowed-pays-twice.md) changed upstream keys.

**Tests.** All of guard/httpguard/lists_test.go, and `TestTheVaryingHeadersCannotChangeInAnUpgrade` in internal/core/control.
