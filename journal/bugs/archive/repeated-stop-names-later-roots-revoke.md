# While the store fails, a repeated stop names a later root's revoke

Status: open.

**Found by** the independent check, in the first run that judged repeated stops. Seven of 356 repeats named another revocation than their first answer had.
Each carrier had been rebound to a second root, which had since been revoked and archived. The repeat named that revoke in the place of the stop under that root, and a later repeat named the stop again.

**Cause.** A tombstone says only that its root had stops, and not which. The stop recalls the record, and [answers with the root's acknowledged revoke if that fails](pending-stop-turns-acknowledged.md).
The carrier has truly ended under that root. But the manual says that a repeat gives the earlier stop, and the revoke's id and counts are those of the whole root.

**Why it is not fixed.** No fix has been tried. `checkStop` could refuse every such tombstone, but then the first stop of a carrier under a live root would not be acknowledged until the store was back, which the manual also rules out.
A fix must tell a repeat from a first stop, or keep the ids of the later roots' stops with the birth root.

**Tests.** [The case](../../../test/cases/record/repeated-stop-names-later-roots-revoke.py) is expected to fail. In the independent check it breaks `stopsOutlastOtherRoots`, which `-allow-known` prints without failing.
