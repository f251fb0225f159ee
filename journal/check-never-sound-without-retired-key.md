# Without a retired key, `archive check` never finds the archive sound

**Found by** a tester of the operator's tools, who rotated the signing keys and removed the old ones from the trust file. A restore works. The check exits 3, with a problem for each older point and batch.

**Cause.** [A rotation sweeps](leaked-key-ends-restores.md), so a restore reads nothing of the old key's. The check reads every point and batch that the store has, and verifies each with the file's keys.

**Open.** No fix was tried, for lack of time to test one. The check would have to count apart what no restore reads and only an unlisted key has signed, and still report decay there. Until then, check with a trust file that has the old key.

**Test.** test/cases/operator/check-never-sound-without-retired-key.py shows it.
