# An old primary's permits starved the resolver

Status: fixed.

A tester of the clients left 100 permits on a primary that went silent. Revokes of other roots, on the healthy new primary, were still pending after 40 s.

**Cause.** Each try at such a permit closed a healthy reserved connection, and kept its place among the four while it searched for the old primary. Each new connection first waited for the silent host too.

**Fix.** A connection that answered is kept, and is released before the search. Each old server has a pool of one connection, so there is one search for it at a time, and a failed one is not repeated for a second.

**Cost.** One more connection for each old server that is found, until it has been idle for 10 s.

**Test.** `TestAttemptsOfASilentServerLeaveTheResolverItsConnections`, in test/integration/postgres.
