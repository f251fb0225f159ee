# An edge's public name chose a service

Status: fixed.

**Found by** a tester of the proxy. With a `publicUrl` of `api.example.com` and an observed service `api`, `/readyz` got 401, and a request for a profile took the operator's key to the upstream.

**Cause.** The edge read its own names only from its certificate, which does not follow an edit of `edge.json`.

**Fix.** The host of `publicUrl` is one of its own names too. The names of `tls.certificateFile` are not, since they may be the services' hosts.

**Cost.** Agents that reached a proxy by exactly that host must put the service's name in front of it.

**Test.** test/cases/proxy/edges-public-name-chooses-service.py.
