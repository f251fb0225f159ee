# The stop of a finished carrier waited for a sibling's permit, and was then forced

Status: fixed.

**Found by** a tester of recorded histories. Two finished carriers shared a pending seal. The stop of the idle one was `PENDING`, then `FORCED`, and then `REVOKED`.

**Cause.** A seal counted as a wider stop, so its state was the answer.

**Fix.** From version 7, a carrier that is still in the manifest gets a stop of its own. Releases still go by the first cut of any kind: to prefer the operator's there would change how older entries apply.
A stop inside a seal can make that seal leave the carrier's ancestors for the next one. They are then in no stop, so a release counts them as drained.

**Tests.** [The case](../../../test/cases/record/stop-of-finished-carrier-takes-siblings-fate.py), and the simulator's `stopInsideASeal`.
