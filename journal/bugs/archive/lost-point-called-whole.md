# `status` said that a restore point had been read back, after its store had gone

Status: fixed.

Found by `TestAClusterWithoutARestorePointIsUnhealthy`, which failed once under the race detector on a crowded machine. `status` did exit with 3, but named a point that was not there.

**Cause.** The leader notices a lost point while it gathers the next. If the archive's directory vanished between the gathering and the write, the leader went back to listing the points.
That failed for as long as the directory was away, so nothing looked at the last point again.

**Wrong guess.** It first looked like a test that accepted only one of two true messages.

**Fix.** When the listing fails, the leader looks for the last point's batches. A store that only fails to answer leaves the point counted.

**Cost.** A few more reads for each attempt while the store gives no listing.

**Test.** "the store vanishes after a point could not be written", in `TestRestorePointScripts`.
