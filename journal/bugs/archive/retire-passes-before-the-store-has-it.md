# `rotate signing retire` passed before a restore could do without the old keys

Status: fixed.

**Found by** a tester of the operator's tools, who took the store away after `use`. Retire passed, and no restore worked without the old keys.

**Cause.** A group reported [its sweep](leaked-key-ends-restores.md) once that was in its log. A restore has it only when it is uploaded, and a later restore point names it.

**An attempt that fell short.** Retire was also refused while uploads or restore points failed or lagged. It could still pass in the seconds before the next point.

**Fix.** Each group says from which batch on only its new key has signed. The control group's leader says which batches the newest point needs, if it has read that point back and the new key has signed it.
A group needs an older key until the two agree. Below cluster version 5 no group logs its key, so retire passed with no sweep at all. With an archive, it is now refused there.

**Cost.** Retire waits for one more restore point. Keys cannot be retired while the store is down, or before an upgrade is finished.

**Tests.** `TestARestoreNeedsNoOldKeyAsSoonAsRetireHasPassed`, `TestOnlyAWholePointOfTheLeadersKeySaysWhichBatchesItNeeds`, `TestASigningKeyIsNotRetiredBeforeTheGroupsLogTheirKeys` and `TestASigningKeyIsNotRetiredWhileARestoreMayNeedIt`.
