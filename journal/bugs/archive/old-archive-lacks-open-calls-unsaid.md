# A restore from 0.4.0's archive did not say that open calls are missing

Status: fixed.

**Found by** a tester of the archive. It gave a time until which history is known, and had nothing of a call that was open long before then.

**Cause.** [Open permits](open-permit-vanishes.md) and undelivered events are in the streams only from cluster version 5. The restore's report did not depend on the version.

**Fix.** The report says so. They were never written, so no restore can bring them back. Each root that could have such a call is forced, and its export exits 3.

**Test.** `TestAnArchiveOfTheLastReleaseRestores`.
