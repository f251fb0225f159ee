# `GetActivity` showed a job as idle if it was sealed during the call

Status: fixed.

**Found by** a check of clients' records. A job with a confirmed effect was listed with none, while no partition was unreachable.

**Cause.** The manifest was read before the seal, and the partitions were asked after it. They no longer count a sealed carrier by itself.

**Fix.** The call reads the root again at its end, and leaves out the carriers that were sealed meanwhile. Asking for one of them gets `NOT_FOUND`, as it would a moment later.

**Cost.** The call reads from the shard once more.

**Tests.** `TestAJobThatIsSealedDuringTheCallIsNotListedAsIdle`, and by hand test/cases/authority/activity-shows-sealed-job-idle.py.
