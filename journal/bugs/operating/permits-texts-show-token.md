# A worker's live token in its permit's operation, holder or reference reaches auditors

Status: fixed in part.

**Found by** a tester of the fixes to the operator's tools.

**Kind.** Security; a gap in 22648dc6. 0.6.0 has it too.

**Promise.** No key or token reaches auditors. A person's `externalRef` is masked, and an idempotency key is refused.

**Trigger.** A guard names a callback's path, which has its token in it, as `operation` in `Admit` or as `externalRef` in `Sink/Settle`.

**Seen.** Every run, in an auditor's `permit list` and `ledger export`, while the token still commits. A probe also found `operation` in `revocation` and `root show`, `holder` in `permit list`, and all three in the archive.

**Cause.** Only the authority's `SettlePermit` and `AmendOutcome` call `revocation.Reason`.

**Fix.** The sink passes all three through `revocation.Blot`, which puts a digest of the same length in the place of each token or API key.
A plain mask would have made two holders one, and a shortened operation look whole. A reference's private part and the path of a proxy's job stay whole, since the proxy reads them back.

**Cost.** A guard cannot read a token back from these texts.

**Still open.** A JSON Web Token stays whole, as test/cases/access/permits-texts-show-jwt.py shows. Nor is a void scope or the path of a proxy's job screened.

**Test.** test/cases/access/permits-texts-show-token.py, and `TestBlottedTextsKeepTheirLengthsAndStayDifferent`.
