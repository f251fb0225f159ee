# A revoke failed if the client's URL was a load balancer

Status: fixed.

A tester of the clients' fixes put a balancer in front of all nodes. Half of the revokes reached a sink, and ended as `INVALID`.

**Cause.** [Preferring a given URL](sdk-ignores-given-url.md) assumed that it always leads to the node that first answered there. No release had this bug.

**Fix.** A URL that answers "no authority" is no longer preferred, and the call is repeated at the map's node. **Cost.** None.

**Tests.** "a given URL that also leads to a sink is left for the map's", in each of the two clients.
