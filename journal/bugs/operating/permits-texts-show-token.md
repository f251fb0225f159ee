# A worker's live token in its permit's operation, holder or reference reaches auditors

Status: fixed.

**Found by** a tester of the fixes to the operator's tools.

**Kind.** Security; a gap in 22648dc6. 0.6.0 has it too.

**Promise.** No key or token reaches auditors. A person's `externalRef` is masked, and an idempotency key is refused.

**Trigger.** A guard names a callback's path, which has its token in it, as `operation` in `Admit` or as `externalRef` in `Sink/Settle`.

**Seen.** Every run, in an auditor's `permit list` and `ledger export`, while the token still commits. A probe also found `operation` in `revocation` and `root show`, `holder` in `permit list`, and all three in the archive.

**Cause.** Only the authority's `SettlePermit` and `AmendOutcome` call `revocation.Reason`.

**Fix.** The sink passes all three through `revocation.Blot`, which puts a digest of the same length in the place of each token, API key or JSON Web Token.
A plain mask would have made two holders one, and a shortened operation look whole. 
A resolver must read back an open permit's void scope, the path of a proxy's job, and a JSON Web Token by which an API names a job or [the target of a request](../proxy/resolver-gets-blotted-operation.md). Those stay whole in the permit, and are blotted in the authority's list of permits and in every row of the ledger.

**Cost.** A guard or a resolver cannot read a secret back from a holder, or from the operation or the reference of a permit that has ended.

**Tests.** permits-texts-show-token.py, permits-texts-show-jwt.py and open-permits-texts-show-secrets.py in test/cases/access, `TestABlottedWebTokenKeepsOnlyItsHeaderAndLength` and `TestBlottedTextsKeepTheirLengthsAndStayDifferent`.
