# After a restore, a step's acknowledged stop was forced

Status: fixed.

**Found by** a tester of the fixes to stops. A rebound workflow's step was stopped and certified. After a restore, the same call gave `FORCED`.

**Cause.** A restore lets a stop answer for a shared carrier only if the stop lists that carrier's other roots. An anchored step is shared and may have none, and an empty list was not stored.

**Fix.** The stop stores the list for every shared carrier, also when it is empty.

**Cost.** None.

**Tests.** test/cases/archive/restore-forces-steps-stop.py.
