# An old copy of the directory undid a rotation

Status: fixed.

**Found** by a tester of the operator's tools. `archive set` there wrote old keys for every node, and new tokens were refused.

**Cause.** Only `rotate` compared the revision of the secrets with the nodes'.

**Fix.** Every online edit that writes keys passes `CheckRevision`, at the cost of one call. `archive set` tries for 10 s, and goes on if the cluster does not answer. That case, `set-address --offline`, and two copies that each rotated to the same revision stay unchecked.

**Test.** `TestAnOldCopyOfThePlanIsRefused`.
