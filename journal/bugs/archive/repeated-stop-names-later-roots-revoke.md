# While the store fails, a repeated stop names a later root's revoke

Status: fixed.

**Found by** the independent check, in the first run that judged repeated stops. Seven of 356 repeats named another revocation than their first answer had.
Each carrier had been rebound to a second root, which had since been revoked and archived. The repeat named that revoke in the place of the stop under that root, and a later repeat named the stop again.

**Cause.** A tombstone said only that its root had stops, and not which. The stop recalled the record, and [answered with the root's acknowledged revoke if that failed](pending-stop-turns-acknowledged.md).

**Fix.** A tombstone keeps, for each stopped carrier that was rebound to its root, the id of the stop that answers for it. The answer needs no recall.

**Cost.** Those tombstones are larger, from cluster version 7.

**Tests.** [The case](../../../test/cases/record/repeated-stop-names-later-roots-revoke.py), and `stopsOutlastOtherRoots` in the independent check, which no flag excuses any longer.
