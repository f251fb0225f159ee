# Two siblings get one payment, and the certificate counts two

Status: open.

**Found by** a tester of the proxy. Both sent one key and body to an API that deduplicates, and both got `committed`.

**Cause.** The upstream key is the same for a whole root, [so that a worker's replacement does not pay again](equal-calls-of-siblings-are-one.md). Nothing tells the second sibling that it shares its key.

**Tried.** With an upstream key for each carrier, the case is right. But a sibling that repeats a payment then pays twice, which is worse.

**Not tried.** The second answer and its row could be marked. The sink forgets a twin once it has its answer, and the ledger is indexed by carrier, so that needs a stored index of twins.
A mark from one proxy's memory would pass the case, and be missing at any other proxy.

**Test.** [The case](../../../test/cases/proxy/siblings-share-one-payment.py).
