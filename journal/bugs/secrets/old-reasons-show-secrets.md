# Reasons that an earlier release stored still showed their secrets

Status: fixed in part.

**Found by** a reader of the known issues. An auditor could read a token in a reason from before reasons were masked.

**Cause.** The mask ran only when a reason was stored.

**Fix.** The audit log's details, and the reasons of blocks and of roots' suspensions, are also masked when they are read.

**What cannot be fixed.** A revoke's reason is in its signed certificate, which the same auditors can read, and a changed certificate would not verify. The archive's files are not rewritten either. Such a secret must be revoked.

**Cost.** None.

**Test.** `TestAnEarlierReleasesReasonIsListedWithoutItsSecret`.
