# A backup that lacked one service could replace no dead node

Status: fixed.

**Found** by a tester of the operator's tools. `node add` was refused for good, though it needed no key of that service.

**Cause.** [An earlier fix](../operating/repeated-service-add-makes-other-key.md) refused every edit in such a directory.

**Fix.** Each command names its check. `node add`, `node set-address` and an `archive set` that keeps its place compare only the revision of the secrets. `rotate`, `service add` and a new place for the archive still need every service.
A backup from before a rotation still cannot add a node, which would get the former keys.

**Test.** `TestAnOldCopyOfTheDirectory`.
