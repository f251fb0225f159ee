# A rebound carrier did not get the result of the task for which a revoke waited

Status: fixed.

Found by the tester of the MCP gateway's fixes.

At a stdio server, a sibling has left a helper, a rebound carrier has a task, and the first root is revoked.
The carrier's polls get `working`, then `UNAVAILABLE`, and then `NOT_FOUND` for good. The ledger says committed, and a replay gives only the announcement.

**Cause.** The gateway's resolver sees the task end first. `AfterTask` takes it out of the process's tasks, and `dropIfOver` kills
[the ending process](mcp-rebound-carrier-locked-out.md) at once. The result that the resolver read is not kept.

**Fix.** The gateway keeps the answers in which a process told of a task's end, and gives them once the process is gone. The checks of the task's owner come first, as before.
Keeping the process until the carrier has asked would let an agent that never asks hold the revoke, since the helper lives as long.

**Cost.** Up to 64 MiB of memory, for the last 4,096 answers. An older one, one of over 16 MiB, or one from before the gateway's restart is still `NOT_FOUND`.

**Test.** `TestHelpersAndFences` ("a rebound carrier goes on while its process ends").
