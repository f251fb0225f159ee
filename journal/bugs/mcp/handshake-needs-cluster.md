# A gateway's handshake fails while the sinks are away

Status: open.

Found by a tester of the gateway's fixes. A gateway had `--upstream` and a secret, and its service's nodes were paused. `server/discover` and `tools/list` took 48 s together, and got `UNAVAILABLE`. Release 0.6.0 answers at once.

**Cause.** Since [the handshake is masked each time that it is served](../secrets/resolver-and-handshake-skip-the-record.md), each answer needs the cluster's recent confirmation of the secrets.

**No fix was tried.** The change was kept, because the old bug was worse: it could show a secret to a caller with no token. One confirmation that is later than the gateway's copy might be enough.

**Test.** test/cases/connectors/handshake-needs-cluster.py, which is expected to fail.
