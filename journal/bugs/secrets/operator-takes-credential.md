# An operator's key sent the upstream's credential to another host

Status: fixed.

**Found by** a tester of the proxy. `service set --resolver` named another server, which then got the credential.

**Cause.** The credential was added for any host that the settings named.

**Fix.** Nodes refuse settings that pair a credential with a new host, unless node.json names that host or the file has a line `send_to = HOST`. They try the upstream, resolver and file that the change would leave, and the control group commits only that combination, so two concurrent changes cannot add up to another.

**Cost.** Moving to another host needs that line. Settings that are already in force stay so, and a node of 0.6.0 does not check.

**Tests.** `TestOnlyTheCredentialFileCanNameAnotherHost` in guard/httpguard, `TestAFileThatWasTriedWithoutAResolverIsNotSetBesideOne` in internal/core/control, and test/cases/proxy/operator-takes-credential.py.
