# A startup worker had no hold if a call with no effects started its process

Status: fixed.

Found by a tester of the MCP gateway. A stdio server starts a worker as it starts, and a root's first call was to a tool that is truly declared `--no-effects`. The worker acted after a suspension had taken hold, and after a revoke that met the start.

**Cause.** A start was covered only by the permit of its call, and no revoke waits for such a call. A question about a task, which has no permit, could start a process too. So could a declared read, whose permit ends when the gateway is silent.

**Fix.** A spare hold is opened before any process is started (`takeUnderHold`), unless [helpers are ruled out](mcp-no-helpers-start-is-unknown.md). It waits for the start as a call with effects does, and ends once the helpers have a hold of their own or are gone. If the sink refuses it, nothing is started.

**A first attempt** did so only for those three. It missed a call that was declared to have no effects while its start was under way.

**Tried on paper.** Opening a hold after the call would mend the suspension only, since nothing holds a revoke during the start.

**Cost.** One more permit for each start, which leaves no row unless there was a helper. A revoke waits for the start's end or its kill.
A start that a revoke breaks off leaves no row, as with any call, since a server that has not answered cannot be told from its helpers. A gateway's crash during a start leaves an `unknown` row.

**Test.** `TestAStartIsCoveredWhateverItIsFor`, in guard/mcpguard.
