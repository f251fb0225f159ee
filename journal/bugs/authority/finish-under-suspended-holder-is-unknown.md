# A rebound carrier's finish under a suspended root got OUTCOME_UNKNOWN

Status: fixed.

**Found by** a tester of the authority. The manual promises `SUSPENDED`.

**Cause.** Every refusal by a root other than the birth root became `OUTCOME_UNKNOWN`.

**Fix.** The answer is `SUSPENDED` if nothing else failed. The carrier's other roots have recorded the finish by then, which the manual says.

**Test.** [The case](../../../test/cases/authority/finish-under-suspended-holder-is-unknown.py).
