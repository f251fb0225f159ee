# A restore from the place that the archive had left said that the old nodes stop

**Found by** a tester of the archive. After a finished move, a restore from the old place said that the nodes which reach it stop. They all ran on.
A restore from there into the new place said that the old cluster may run on, and its nodes stopped.

**Cause.** A move is recorded only at the new place, and a restore sees no node. Its report guessed what the nodes would do.

**Fix.** The report says which place was claimed, that nodes stop only if that is their archive, and that it cannot see whether they run. It costs nothing.

**Open.** Such a restore is still accepted, has only the history until the move, and stops no node. No fix was tried. A note at the old place could refuse it,
but must allow for a move that is taken back, and for a new place that is lost. test/cases/operator/restore-from-former-place.py shows it.

**Test.** `TestARestoreSaysWhetherItTookTheArchiveOver`.
