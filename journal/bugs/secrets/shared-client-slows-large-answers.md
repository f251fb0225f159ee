# Large answers cost thirty times the processor time where two services share an OAuth client

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services shared an OAuth client with opaque tokens of 256 bytes. One read of 10 MiB of base64 took about 6.7 s of the sink's processor time, against 0.2 s with a client each. With tokens of 40 bytes, 20 MiB of base64 took 7 s in place of 0.3 s, and 20 MB of ordinary JSON rows took 1.7 s in place of 0.2 s.
The sinks that spend this time also keep the ledger. The changelog names only a wait of a second as the cost of a shared client.

**Cause.** `doubtSiblings` in guard/internal/outbound/siblings.go runs a regular expression with no anchor over every answer. At each offset of each long word it makes new strings and takes a SHA-256 hash of a token's length.

Release 0.6.0 takes 0.2 s for the same read, so this is a regression.

**Fix.** [Traces](sibling-service-shows-oauth-token.md) let the proxy rule out nearly every offset with one multiplication. The case allows 1.5 s of processor time.

**Test.** [The case](../../../test/cases/proxy/shared-client-slows-large-answers.py).
