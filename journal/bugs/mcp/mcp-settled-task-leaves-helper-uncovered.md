# A task that a person settled left its helper with no hold

Status: fixed.

Found by a tester of the MCP gateway. A task started a helper, and was cancelled or failed with no result. A person truthfully settled it. The helper acted after a suspension had taken hold, or after a revoke at a shared process.

**Cause.** A task's own permit covered its helpers until `AfterTask`, which the resolver calls only when it sees a final result.

**Fix.** Each stdio task has a spare hold, which ends once the task's permit has, and the helpers have a hold of their own or are gone. A spare is never an effect.
It is opened before the call is sent if the agent takes tasks or the server offers them, since a fence may come before the answer. Any other task gets it after the answer, [unless the root is fenced by then](mcp-unasked-task-leaves-helper-uncovered.md).

**Tried on paper.** Opening a hold when the resolver sees such an end races with the person. Treating a task as [a call in doubt](mcp-timed-out-call-leaves-helper-uncovered.md) would keep one permit open for each past task, for as long as a browser runs.

**A first attempt** marked the kind of hold in the public part of its void scope. No resolver then knew it for the gateway's, so the mark is in the private part.

**Cost.** Each stdio call whose agent takes tasks has a second permit. While a task runs, the gateway lists the service's permits once a second, also at a shared process.

**Test.** `TestAPersonsSettlementUncoversNoHelper`, in guard/mcpguard. `TestAFenceEvictsItsRoot` counts a task's permits, and now expects exactly two at a stdio server.
