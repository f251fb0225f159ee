# GetActivity counted too few calls of a root that left during the call

Status: fixed.

**Found by** a tester who ran load with faults. It was seen once, with `--archive-after 500ms`.

**Cause.** The API checked that the revoke was not final only before it asked the partitions, which drop a root's rows once it is archived.

**Fix.** It checks again afterwards, and points to the certificate.

**Cost.** One more read at the shard.

**Test.** `TestNoActivityIsCountedOfARootThatIsArchivedDuringTheCall`, with a scripted cluster.
