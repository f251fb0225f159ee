# Following a 303 could give `KEY_REUSED`

Status: fixed in part.

**Found by** a tester who used the product as its guides say. The order was made, and the client's GET of it got 422, at another node or with the query spelt otherwise.

**Cause.** The proxy remembered a redirect in one process's memory, and compared its raw text.

**Fix.** If a read's key is in use, the proxy looks up the key's kept answer, and follows the chain of kept redirects from there. It compares decoded URLs. The keys that it derives are the same as before.
The look-up is an admission with a reserved digest, which the sink answers with the key's receipt and for which it opens no permit. It changes no state, so it needs no cluster version.
The memory stays, since a leader of an earlier release cannot answer the look-up.
Asking the other proxies was rejected: they forget at a restart, and an agent could have flooded the channel that they share.

**Cost.** Each `KEY_REUSED` takes one or two more calls to the sink.

**What is left.** A client that spells a URL in the middle of a chain otherwise can follow the next redirect only at the node that gave it.

**Test.** `TestAnyProxyKnowsWhereAKeysAnswersLed` in guard/httpguard.
