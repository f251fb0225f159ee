# A pending stop was acknowledged once its carrier's birth root had left for the archive

Status: fixed.

**Found by** a tester of the archive. A rebound carrier was stopped while its child had a permit open under the new root. When the birth root left the nodes, the repeated command exited 0, and the child's call then landed.

**Cause.** Only the birth root's whole record lists a carrier's other roots. The stop read the tombstone, found none, and answered with the old revoke alone. A missing fact was taken for success.

**Fix.** A stop, and its dry run, recall the birth root, and are `UNAVAILABLE` if that fails. Another root is recalled if it was forced, or if its tombstone says that it had stops.
If that recall fails and the root's revoke is acknowledged, the revoke is the answer, since it covers the stop.

**Rejected.** Keeping the other roots in the tombstone would miss the tombstones that exist. Keeping the birth root while a stop is pending would not help a first stop, or a forced one.

**Cost.** The stop of a carrier whose birth root is archived needs the store. Every root has let that carrier go by then, so no fence waits.

**Tests.** [The case](../../../test/cases/archive/pending-stop-turns-acknowledged.py) and `TestStopScriptsWithAnArchive`. The simulator now requires that a stop names every root of its carrier, and never changes its answer.
