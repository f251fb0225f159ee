# A settled spare is taken to cover a later read

Status: open.

Found by a tester of the gateway's fixes. A declared read timed out, and a person settled its spare. The carrier's next read timed out and started a helper, which wrote about 287 times in the 3 s after the acknowledgement. Release 0.6.0 does this too.

**Cause.** [One spare serves all of a carrier's failed reads](failed-read-starts-helper.md). `lastingSpares` keeps the carrier after that permit is settled, since `outlastProcess` hears only of a fence.

**No fix was tried.** A newer spare could replace the older, but a rebound carrier's two spares may be under different roots. To keep every spare would let them pile up.

**Test.** test/cases/connectors/settled-spare-covers-later-read.py, which is expected to fail.
