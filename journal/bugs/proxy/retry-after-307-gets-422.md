# A retry after a followed 307 got `KEY_REUSED`

Status: fixed in part.

**Found by** a tester of the proxy. A client followed a 307 with its key, and the order committed. The unchanged retry got 422, and never the first answer.

**Cause.** The 307 frees the key, and the followed request takes it for good, with the other path's digest.

**Fix.** A proxy remembers the 307s and 308s that it gave a key, and writes them into the answer that is kept under that key. A retry at any node [looks that up](redirect-key-reused.md),
gets the same redirect, and follows it to the replay. No digest or upstream key changes.

That failed a client that followed at another node. So a proxy now also notes the redirect at the sink before it gives it, or else answers 503.
A note is an attempt that is given up before it begins, under a key of its own. Every release can store one, it opens no permit, and no certificate has it.
It [points to the row](../secrets/redirect-query-in-archive.md) that has the location.

| other way | against |
|---|---|
| Keep the 307 as the key's answer | A client that does not follow could never run its key again, which the guide promises |
| Read the 307's own ledger row | Only a key's first freed row can be found without its attempt's number |
| Tell the other proxies | A silent one delays each redirect, and a restart forgets |

**Cost.** One more log entry for a keyed 307 or 308, and more if its key is long. A `KEY_REUSED` takes a few more look-ups.

An API may give a new location each time. Our first version kept only the first, and our second trusted a proxy's memory before the notes, which failed under load with kills.
The note of the latest attempt now decides.

**What is left.** [Long locations and archived roots](../archive/retry-after-307-of-archived-root.md) were fixed later.
A retry can still get 422 if its redirect is slow enough to be relayed, while the sink cannot take the note.
Copies that are given different locations have [their own entry](retry-after-changing-307-gets-422.md).

**Tests.** `TestAnyProxyKnowsWhereAKeysAnswersLed`, `TestARetryIsLedToTheLastLocation` and `TestEachRedirectMayBeFollowedAtAnotherProxy` in guard/httpguard.
