# An operator's key sends another service's credential to a host that its file does not name

Status: fixed.

**Found by** a tester of the HTTP proxy. A bank's credential file had a line `send_to` for the bank's host, as it has after any move of that service. An operator's key was refused that file for another service at another host. It then set that service to the bank's host with the bank's file, and back to its own host with the same file. Both commands succeeded, and the next call took the bank's secret to the other host.
docs/guides/apis.md and the changelog promise that another service's file needs a line `send_to` for that host.

**Cause.** `checkBorrowedFile` in internal/server/hosting/borrowedfile.go checks nothing once the service has the file. `checkHosts` then allows every host in the borrowing service's node.json.

Release 0.6.0 has no such check at all, and made no such promise.

**Fix.** The check runs again whenever the upstream or the resolver of a service with a borrowed file changes its host.

**Test.** [The case](../../../test/cases/proxy/borrowed-file-goes-home-with-service.py).
