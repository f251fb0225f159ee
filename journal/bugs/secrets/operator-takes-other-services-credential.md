# An operator's key sent one service's credential to another service's host

Status: fixed.

**Found by** a tester of the proxy's fixes. `service set api --credential-file` named the file of `bank`, as it could in release 0.6.0.

**Cause.** [The check of hosts](operator-takes-credential.md) allowed the hosts of node.json for any file.

**Fix.** If another service of the node or edge uses the file, under any path, that service's proxy must allow the hosts too.

**Rejected.** Asking for `send_to` in every new file would break the documented way to change a credential. So a file that no service of the process uses may still go to the hosts that node.json names.

**Test.** [The case](../../../test/cases/proxy/operator-takes-other-services-credential.py).
