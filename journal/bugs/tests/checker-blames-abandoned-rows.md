# The independent check called a restore's abandoned permits violations

Status: fixed.

Found by a run of `make independent-check` on a crowded machine, with two violations of "a cluster that is lost under load is restored with whole effects".

**Cause.** The checker was wrong. A restore makes an `abandoned` row of each permit that the archive has as open. If the call was confirmed in the lost seconds, the checker held its receipt against that row.
One of the two was admitted 14 ms after "known until". The other was admitted 1.1 s before it, and the run did not print when it was confirmed, so that one is not proven harmless.

**Fix.** Such a row is right only if the epoch was not acknowledged, and the key had no receipt and no `REVOKED` before "known until". Otherwise it is still a violation.

**Test.** `TestAPermitThatARestoreAbandonsWronglyIsFound`.
