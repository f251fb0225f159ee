# Resting carriers used up the gateway's CPU

Status: fixed.

Found by a tester of the MCP gateway. With 2,400 resting carriers at servers with a helper, another root's call took seconds.

**Cause.** Each carrier's hold read `/proc` five times a second. **Fix.** Each process is looked at once, and all its holds end together.

**Cost.** None. In the case's script the idle gateway takes 0.15 of a core, and the other root's call 14 ms.

**Test.** test/cases/mcp-temporal/mcp-idle-holds-stall-other-roots.py shows it, and is not run by CI, since it goes by time. `TestProcesses` checks that holds still end.
