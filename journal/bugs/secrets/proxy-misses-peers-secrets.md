# A proxy did not mask secrets that its peers knew

Status: fixed. [The cluster records each secret's fingerprint](../../upstream-secret-fingerprints.md).

**Found by** reading the proxy's code. An answer showed a secret in three cases.

| the proxy | cause | fix |
|---|---|---|
| had 16 former secrets | Its peers' secrets shared that list, so it dropped even one that a peer was using | Up to 32 more go into a list of their own. It is stored, and not told on |
| was new, and had no credential | It never asked | Every proxy asks |
| was new, and had reached no other in 3 s | It went on without, also just after its links came up | It answers 503 until one has answered, and stores no note until then |

Letting a peer's secrets push out the oldest was rejected: a node that was long down would push out the newest.
The refusal costs little, since a node that reaches no other can hardly get a permit.

**Cost.** The first request of a proxy with no credential waits for its peers too, up to 1 s for a silent one.

**Until that later fix.** One answer is enough, or a first start with a node down would serve nothing. So two new nodes can serve while the only one that knows is down.
A secret that no disk has cannot be known at all, as test/cases/proxy/former-secret-on-new-disks.py shows.
Keeping secrets in the replicated settings would narrow that, but needs a new cluster version, and would put them into every archive.

**Tests.** `TestAProxyWithManyFormerSecretsLearnsAnother`, `TestAProxyWithNoCredentialAsksItsPeers` and `TestANewProxySendsNothingUntilItHasHeardFromAnother`.
