# An edge with a certificate for its balancer's name blocked a rotation of the CA

Status: fixed.

**Found by** a tester of the fixes to edges. Release 0.6.0 did not have it. The command advised trusting a CA that the machine already trusted.

**Cause.** The edge's own certificate was checked against its host and its public URL, and a wrong name was taken for an untrusted CA.

**Fix.** Only the chain is checked. The question carries no key, and its answer can only let a step go on that 0.6.0 never held up.

**Test.** test/cases/operator/balancers-certificate-blocks-rotation.py.
