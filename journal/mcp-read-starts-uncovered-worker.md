# A startup worker has no hold if a call with no effects started its process

Found by a tester of the MCP gateway. A stdio server starts a worker as it starts, and a root's first call is to a tool that is truly declared `--no-effects`. The worker acts after a suspension has taken hold, and after a revoke that meets the start. **This is still open.**

**Cause.** `coverCall` and `awaitStart` cover helpers only for a call that holds a revoke.

**Not tried.** Opening a hold after any call that met a start would mend the suspension only, since no revoke waits for that call's permit. A whole fix needs a hold before the process is started.

**Test.** test/cases/mcp-temporal/mcp-read-starts-uncovered-worker.py, also with `--revoke`.
