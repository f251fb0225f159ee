# A spare permit held a revoke although the owner had ruled helpers out

Status: fixed.

**Found by** a tester of [the fix for unasked tasks](mcp-unasked-task-leaves-helper-uncovered.md), which had brought it in. A plain call hung at a server that offers tasks, and a person settled it.
The revoke still waited for its spare until `--timeout`, and after a crash until the gateway's restart, even with `--no-helpers`.

**Cause.** A call's spare was left out only for a process that the gateway cannot see. A start's already went by `--no-helpers`.

**Fix.** Both go by `--no-helpers`. Without it the wait is right, since a helper may yet come, and the guide now says how long it lasts.

**Cost.** None.

**Test.** `TestAPersonsSettlementUncoversNoHelper/which has no spare if helpers are ruled out`, in guard/mcpguard.
