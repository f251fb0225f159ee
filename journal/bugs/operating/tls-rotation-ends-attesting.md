# After a rotation of the CA in Kubernetes, no exit was attested any more

Status: fixed.

**Found by** a tester of operators' procedures. A Pod died with a call under way, and its root's revoke stayed pending. The attester logged "certificate signed by unknown authority".

**Cause.** The chart gives the attester the CA as `SSL_CERT_FILE`, which Go reads once in a process's life. A rotation does not restart the attesters, and should not, since they would forget the exits that they have seen.

**Fix.** The attester reads that file again, and connects anew, for each call.

**Cost.** It shakes hands with the nodes every 2 s for five minutes after a Pod's exit. It goes on trusting the CA that it started with until it restarts.

**Test.** test/cases/operator/tls-rotation-ends-attesting.py.
