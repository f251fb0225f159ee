# A settled spare is taken to cover a later read

Status: fixed.

Found by a tester of the gateway's fixes. A declared read timed out, and a person settled its spare. The carrier's next read timed out and started a helper, which wrote about 287 times in the 3 s after the acknowledgement. Release 0.6.0 does this too.

**Cause.** [One spare serves all of a carrier's failed reads](failed-read-starts-helper.md). `lastingSpares` keeps the carrier after that permit is settled, since `outlastProcess` hears only of a fence.

**Fix.** The newest spare takes over from the one before it, once a list of the open permits shows it under the same root. So no read relies on a permit that was opened before it, and spares do not pile up.

**Cost.** The older spare ends up to a second later.

**Test.** test/cases/connectors/settled-spare-covers-later-read.py.
