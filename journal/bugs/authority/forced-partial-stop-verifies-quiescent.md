# The certificate of a forced partial stop verifies as quiescent

Status: fixed.

**Found by** a tester of the operator's tools, who upgraded a cluster from 0.6.0 and stopped a rebound carrier while the archive's store was down, so that the stop was partial. Its untraced descendant had an open call.
The store came back, the whole stop followed, and the tester abandoned the call. `revocation` then calls both stops forced.
But `verify` of the first stop's certificate exits 0, and prints "of carrier run/1/1 and its descendants", "quiescent (final)" and "1 rejected; 0 effects". `certificate` exits 0 too, and neither says that the stop is partial or forced.
The descendant is in no bucket, and its call may still land. An auditor who is handed this one file has signed proof that the family did nothing and is quiet. The same happens if the root's revoke completes the stop. The incident's bundle is right, since it also has the other cut.
That breaks promises B8 and S8: a stop's certificate places each unsealed descendant in a bucket, and never lies.

**Cause.** A partial stop now stays pending until the cut that completes it is final, and `finish` in internal/core/authority/evidence.go sets `Forced` if that cut is forced.
But the certificate has only the partial stop's own carriers, and carries no mark of being partial. Its verdict is recomputed from those carriers alone, so it is quiescent whatever the missed descendants did.

Release 0.6.0 has no partial stops. Its stop of this family spares the descendant and is certified in the same way, so this is what is left of that bug.

**Fix.** A partial stop's certificate has `stop.rest`, and `verify` prints that it covers only some descendants. The field is `forced` if the cut that took the rest was forced, and the certificate is then forced and indeterminate.
Refusing to certify a partial stop was considered, but the archive and the incident's bundle need a certificate for each cut.

**Cost.** The format has a new field, which only partial stops use. The verifier of 0.6.0 refuses their certificates.

**Tests.** `TestAPartialStopSaysSoAndSharesTheForceOfTheCutThatEndsIt` and [the case](../../../test/cases/authority/forced-partial-stop-verifies-quiescent.py).
