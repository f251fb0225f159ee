# With an old trust file, `--older-point` left out history that was whole

Status: fixed.

**Found by** a tester of the archive, from reading. After `rotate signing use`, a restore with the first `trust.json` went back to before the rotation, and called the rest "not whole".

**Cause.** A point or batch whose key the file lacks counts as damaged, and `--older-point` passes over what is damaged.

**Fix.** When it has passed over any point, the restore looks again with the keys that the file leads to. If a later point is then whole, it refuses.

A file from which a leaked key was removed looks the same as an old one. So the refusal also says which points to move out of the archive in that case.
Looking with the archive's own keys would let whoever can write there block the restore with a forged point.

**Cost.** Such a restore may read its batches twice.

**Test.** `TestAnOlderPointIsNotTakenForWantOfANewerTrustFile`.
