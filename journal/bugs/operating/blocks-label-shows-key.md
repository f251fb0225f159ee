# A live API key in a block's label reaches auditors and the archive

Status: open.

**Found by** a tester of the fixes to the operator's tools. No fix has been tried.

**Kind.** Security; a gap in 22648dc6. 0.6.0 has it too.

**Promise.** No key or token reaches auditors.

**Trigger.** `revoke --label key=$LEAKED --block`. A block needs no matching root, so it exits 0.

**Seen.** Every run, in an auditor's `blocks` and `audit`, and in the archive's files. A trust's `--subject` shows in `identity list` and the archive too.

**Cause.** Only `CreateRoot` calls `CheckNoSecret` for labels. `ListAuditEvents` masks only `Detail`.

**A fix to try.** Refuse such a label in a new block (but not in a revoke or an unblock), and mask an event's other fields.

**Test.** test/cases/access/blocks-label-shows-key.py, which is expected to fail.
