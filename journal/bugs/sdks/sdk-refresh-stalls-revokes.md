# Refreshing the map delayed revokes at the operator port

Status: fixed.

A tester of the clients' fixes made the agents' ports silent. Every 30 s a revoke at the operator port waited up to 4 s.

**Cause.** [The new refresh](sdk-loses-replaced-nodes.md) asked the map's URL, and not the one that the call was about to use. It now asks that one. No release had this bug.

**Cost.** None. **Test.** `test_the_map_is_refreshed_at_the_node_that_takes_the_call`.
