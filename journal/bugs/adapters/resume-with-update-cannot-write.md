# A resume that also updates the state is not taken for an edit

Status: fixed.

**Found by** a tester of the adapters. A node ordered an item and waited. A person resumed it with a `Command` that had both `resume` and `update`. The corrected order got `KEY_REUSED`, and the run failed. Both languages do this. The guide promises that after an edit of the state the writes that differ are new effects, and the same correction through `update_state` works.

**Cause.** The adapters know an edit by a checkpoint whose source is `update` or `fork`. A `Command` applies its update to the present checkpoint, so the task keeps its id and `is_edited` stays false.

The SDKs of 0.6.0 have it too.

**Fix.** The tasks that wait at a checkpoint count as edited if the input is a `Command` with an update, or if that checkpoint has stored such an update from an earlier resumption.

**Cost.** As after any edit, a write with a timestamp is then a new effect, where it got `KEY_REUSED`.

**Test.** [The case](../../../test/cases/adapters/resume-with-update-cannot-write.py).
