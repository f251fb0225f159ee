# The repeat of a killed rehearsal says that it copied the archive, although the copy is gone

Status: fixed.

**Found by** a tester of the core, who read the fix that lets the same command finish a killed rehearsal.
A rehearsal of a live cluster's restore was killed, its copy of the archive was deleted, and the same command was run again. It exited 0 with "The archive was copied to" the empty place. `rootfence bootstrap` then failed with "the object is missing".
docs/archive.md says that the old archive is copied, and to run the same command again after an interruption. Before that fix the repeat was refused while the cluster ran on. A real restore into another archive does the same, and says that the old place was taken over. The old archive keeps its history in both cases.

**Cause.** `Finish` takes the copy for done, and only claims the new place. It neither copies again nor checks that the place has the restore point.

By reading, release 0.6.0 cannot finish any killed restore, so it does not have this.

**Fix.** The repeat is refused, before any claim, if the new place has nothing of the restored generation (`checkCopy`). It does not read the copy again, so damage to single objects shows at `bootstrap`, as it does after a restore that was not interrupted.

**Test.** [The case](../../../test/cases/archive/repeated-rehearsal-claims-an-emptied-archive.py).
