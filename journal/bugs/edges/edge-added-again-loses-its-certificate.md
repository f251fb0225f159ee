# An edge that was added again lost the operator's certificate and data directory

Status: fixed.

**Found by** a tester of the fixes to edges. Release 0.6.0 did not have it. Removing an edge and adding it again is how it gets a new key.

**Cause.** The fix for an edge that kept its old port deleted the whole of the old `edge.json`.

**Fix.** The command replaces only the fields that its flags choose.

**Test.** test/cases/operator/edge-added-again-loses-its-certificate.py.
