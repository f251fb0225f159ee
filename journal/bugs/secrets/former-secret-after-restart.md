# A restart unmasked the former secrets

Status: fixed. [The cluster records each secret's fingerprint](../../upstream-secret-fingerprints.md).

Found by a tester of the proxy. After a rotation and a restart, a page that quotes earlier requests showed the old key, which the API still took.

**Cause.** Former secrets were only in memory.

**Fix.** A node stores each secret and OAuth token before its first use, since the file may change while the node is down.
The note is `SERVICE.masked` in the data directory, encrypted with a key from `keys.json`, so a copy of the data alone shows nothing.
Proxies also exchange their secrets, as they did their tokens. So a new node learns the former ones, and a node masks a key that only another has yet.

Storing only digests was the other way. A search needs the text, to find it escaped or in base64.

**Limits.** A node that has no note [sends nothing](proxy-misses-peers-secrets.md) until another has answered it.
Our first version tried once, and could so answer before its links were up. A secret that no disk has any more cannot be known at all, which test/cases/proxy/former-secret-on-new-disks.py shows.
A secret that only an earlier release has seen is not known: add a `secret =` line. If the note cannot be written, the node logs that and tries again.

**Cost.** One small synced write for each change. The first request after a start waits up to 1 s for a silent node, and 3 s if none answers.
A former value that withholds honest answers now outlasts a restart, until a `public =` line names it.

**Tests.** `TestAFormerSecretStaysMasked` and `TestANewProxyWaitsForALinkThatIsNotUpYet`.
