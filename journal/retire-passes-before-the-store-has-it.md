# `rotate signing retire` passed before a restore could do without the old keys

**Found by** a tester of the operator's tools, who took the store away after `use`. Retire passed, and no restore worked without the old keys.

**Cause.** A group reports [its sweep](leaked-key-ends-restores.md) once that is in its log. A restore has it only when it is uploaded, and a later restore point names it.

**Fix.** Retire is also refused while a group's uploads fail or lag, or the restore points fail, are old or lack a group's recent history.

**Cost.** Keys cannot be retired while the store is down.

**Open.** Retire can still pass in the seconds before the next point, or before a store that hangs is 10 s behind. test/cases/operator/retire-passes-before-the-store-has-it.py shows it.
Nothing is lost: the restore works with the old public keys. To close it, the newest point's health must say whether its own positions need an older key. That was not tried, for lack of time to test it.

**Test.** `TestASigningKeyIsNotRetiredWhileARestoreMayNeedIt`.
