# A provider's event acted again after a restore

Status: fixed.

**Found by** a tester of the operator's tools. A restore kept the provider, and an event that came again revoked the root that the person had got since.

**Cause.** The shards' table of signals was not in the archive.

**Fix.** Since version 5 it is mirrored, like the blocks. The sweep at the rise to that version adds the earlier signals.

**Limits.** A signal of the last seconds, which the archive lacks, acts again.

**Test.** `TestARestoreKnowsTheSignalsThatAreDone`.
