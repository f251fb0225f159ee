# A live API key in a block's label reaches auditors and the archive

Status: fixed.

**Found by** a tester of the fixes to the operator's tools.

**Kind.** Security; a gap in 22648dc6. 0.6.0 has it too.

**Promise.** No key or token reaches auditors.

**Trigger.** `revoke --label key=$LEAKED --block`. A block needs no matching root, so it exits 0.

**Seen.** Every run, in an auditor's `blocks` and `audit`, and in the archive's files. A trust's `--subject` shows in `identity list` and the archive too.

**Cause.** Only `CreateRoot` calls `CheckNoSecret` for labels. `ListAuditEvents` masks only `Detail`.

**Fix.** From cluster version 7 a block is stored with a digest in the place of the secret. It blocks no less, since [a root's labels are compared in that form too](../authority/upgraded-root-passes-its-block.md). Refusing it would have refused its revoke too.
A trust with a secret in any setting is refused.

**Test.** test/cases/access/blocks-label-shows-key.py.
