# A revoke locks a rebound carrier out of a stdio server

Found by a tester of the gateway. A carrier had left a helper, and its rebound sibling had a long task. The revoke stayed pending, and the sibling's calls got `UNAVAILABLE`.

**Cause.** A process belongs to its carriers' birth root. To end the helper, the gateway must end the process, and it first waits for every task there.

**Open.** No fix was tried. A call could go to the process of the root that its permit was admitted under.
test/cases/mcp-temporal/mcp-rebound-carrier-locked-out.py shows it.
