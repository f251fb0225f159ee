# A sink without a replica refuses a newly added shared service

Status: open.

**Found by** a tester of the proxy. A commit at the spare sink got `UNAVAILABLE` until that node was restarted.

**Cause.** A partition's leader takes a node's calls only if the map or the node's certificate says that it hosts the service (`access.Peers.Hosts`).
The spare is in none of the service's groups, and the certificate that it runs with is older than the service. No fix has been tried.

**Test.** test/cases/proxy/spare-sink-refuses-added-service.py, which is expected to fail.
