# Roots expired while a half-upgraded cluster waited for the archive

Status: fixed.

**Found by** a tester of disks, after [a reading](../../keys-on-old-disks.md#a-second-reading).

**Cause.** A shard's leader of release 0.5.0 keeps its clock running during the wait, while the upgraded nodes refused every key, and so every renewal.

**Fix.** Below cluster version 6, an upgraded node passes a renewal on during the wait if its disks know the key. It still refuses one that gives a time to live, since a revoked key could cut a root with a short one.

**Cost.** Until the version rises, a key that old disks have brought back can renew its roots, as it can at any node of 0.5.0.

**Test.** A case, which went when the program stopped running beside those below version 7.
