# A worker's live token in its permit's operation, holder or reference reaches auditors

Status: open.

**Found by** a tester of the fixes to the operator's tools. No fix has been tried.

**Kind.** Security; a gap in 22648dc6. 0.6.0 has it too.

**Promise.** No key or token reaches auditors. A person's `externalRef` is masked, and an idempotency key is refused.

**Trigger.** A guard names a callback's path, which has its token in it, as `operation` in `Admit` or as `externalRef` in `Sink/Settle`.

**Seen.** Every run, in an auditor's `permit list` and `ledger export`, while the token still commits. A probe also found `operation` in `revocation` and `root show`, `holder` in `permit list`, and all three in the archive.

**Cause.** Only the authority's `SettlePermit` and `AmendOutcome` call `revocation.Reason`.

**A fix to try.** Mask these where the sink takes them, after the check of the scope, and leave a reference's ` private:` part alone.

**Test.** test/cases/access/permits-texts-show-token.py, which is expected to fail.
