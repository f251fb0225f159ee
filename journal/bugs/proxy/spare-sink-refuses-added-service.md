# A sink without a replica refuses a newly added shared service

Status: fixed.

**Found by** a tester of the proxy. A commit at the spare sink got `UNAVAILABLE` until that node was restarted.

**Cause.** A partition's leader takes a node's calls only if the map or the node's certificate says that it hosts the service (`access.Peers.Hosts`).
The spare is in none of the service's groups, and the certificate that it runs with is older than the service.

**Fix.** A certificate for one shared service stands for every shared service on the same sinks. Those nodes have each other's keys and logs anyway. An isolated service still needs its own name in the certificate.

**Cost.** None.

**Test.** test/cases/proxy/spare-sink-refuses-added-service.py.
