# A shared edge saw an isolated service's tokens, and can settle some such services' permits

Status: fixed in part.

**Found by** a reader of the edges' design. `Reauthorize` at a shared edge returned the token of a root that reaches a service with `"isolated": true`.
And a shared edge's key settled a permit of a service that has its own nodes through a count of `nodes`.

**Cause.** A `Reauthorize` names no services, so the edge had nothing to check. The role `edge` covers every service that has never had an edge of its own, and only `"isolated": true` makes one.

**Fix.** An edge adds the services that it must not see to each `Reauthorize`, and the node refuses a root that reaches one before it starts the epoch.

**Cost.** In a cluster with an isolated service's edge, a `Reauthorize` through an edge takes one more read. An edge or a node of release 0.6.0 does not check.

**Still open.** A service that got its nodes from `service add` or a count of `nodes` is served by the shared edges, as release 0.6.0 documents.
Taking it from them by default was not built. Its agents would be refused at the URL that they use today, and `service add` makes no edge that could take their calls.
No fix exists for a token that a caller itself sends to the wrong edge, since the edge has seen it before anything can refuse.

**Tests.** test/cases/access/shared-edge-gets-isolated-roots-token.py. test/cases/access/shared-edge-reaches-isolated-service.py is expected to fail.
