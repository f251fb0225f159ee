# An idle group repairs a loss in the store only once every group answers

Status: open.

**Found by** reading the archive's code. test/cases/archive/idle-group-waits-to-repair.py shows it: an idle partition restarts while another service is down, and the store has lost its first batch.
The partition still has all that was in it, and uploads it again only once that service is back.

**Cause.** A group deletes a batch once it is uploaded, so a repair is a sweep, which seals new batches. A group that has restarted and has not changed [seals none](../../rollback-without-the-store.md) until every group has said that its disks are current.
A group that is down cannot say so, and looks the same as one that has stopped because all the disks were rolled back.

**An attempt that failed.** The repair was let through without that wait. In the simulator, an idle group on old disks then repaired a loss, and its newest disks exited as rolled back when the operator put them back.
To mark a repair's batches as harmless would not do: the newest disks would seal other batches under the same numbers. So the wait protects the way back from a rollback, and stays.

**Open.** It is a wait, during which the archive cannot be restored whole. The nodes lose nothing. It ends when the other group answers, or when this one changes.

**Test.** "an idle group on old disks finds a loss", in `TestRollbackScripts`, fails with that attempt.
