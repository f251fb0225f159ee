# `archive set` took an unknown CA for a cluster that is down

Status: fixed.

**Found** by a tester of the operator's tools. In a copy from before `rotate tls` it wrote certificates with which no node could rejoin.

**Cause.** `checkPlanIfUp` passed over every error.

**Fix.** If it cannot connect, it tries a handshake with each node, and refuses if one shows a CA that the directory lacks.

**Cost.** Up to 10 s more if the nodes' machines are silent.

**Test.** `TestAnOldCopyOfTheDirectory`.
