# An edge with a certificate of its own passed for silent

Status: fixed.

**Found by** a tester of the operator's tools. `edge status` exited 3 for an edge that served, and `rotate tls use` went ahead and cut it off.

**Cause.** The commands trusted only the cluster's CA, and took a failed handshake for an edge that was not running.

**Fix.** They also try the machine's CAs, with the edge's host and with that of its `publicUrl`. An edge whose certificate still fails is `unverified`, and `use` and `retire` are refused while there is one.

**Cost.** An operator whose machine cannot check an edge's certificate must trust its CA, or stop the edge for the step.

**Test.** test/cases/operator/edge-with-own-certificate-passes-for-silent.py.
