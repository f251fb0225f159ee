# A resolver is asked about another path than the request had, and the certificate can then miss an effect

Status: fixed.

**Found by** a tester of the blotting of permits' texts. An API named its exports by JSON Web Tokens, and its resolver looked for an attempt at the export that `operation` names. A write lost its answer. The question had a digest in place of the name, so the resolver answered `failed`. The final certificate said that the carrier had made no effect, although the API had acted.
The guide to the proxy shows the request's method and path in the question, and warns of no change to them. Only the row about a revoke's `reason` in docs/api.md mentions the digest. A resolver that goes by the attempt's id alone is not affected.

**Cause, before the fix.** Since 4caf98cc, `revocation.Blot` also replaces JSON Web Tokens, and an admission stores the operation blotted. References and void scopes stay whole for the service's guards, but the operation does not, and `resolver.ask` sends the stored one.

Release 0.6.0 sends the operation whole, and its certificate has the effect.

**Fix.** An open permit keeps a JSON Web Token in its operation, as it does in its reference. It is blotted in the ledger's rows from cluster version 7, and in the lists of permits, waits and activity that auditors read.

**Test.** [The case](../../../test/cases/proxy/resolver-gets-blotted-operation.py).
