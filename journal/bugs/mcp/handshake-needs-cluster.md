# A gateway's handshake fails while the sinks are away

Status: fixed.

Found by a tester of the gateway's fixes. A gateway had `--upstream` and a secret, and its service's nodes were paused. `server/discover` and `tools/list` took 48 s together, and got `UNAVAILABLE`. Release 0.6.0 answers at once.

**Cause.** Since [the handshake is masked each time that it is served](../secrets/resolver-and-handshake-skip-the-record.md), each answer needs the cluster's recent confirmation of the secrets.

**Fix.** The gateway's copy can quote only secrets that were sent before it was made. So one confirmation that is later than the copy is enough, and the gateway asks for that at its start.
It still masks the copy each time by the secrets that it knows, and still refuses once it learns that it lacks one. A new listing keeps the confirmation if nothing has changed.

**Cost.** While the sinks are away, each answer waits 200 ms for news. A list that has changed needs the cluster once.

**Test.** test/cases/connectors/handshake-needs-cluster.py.
