# A revoke killed the task of a rebound carrier

Status: fixed.

A tester of the gateway's fixes rebound a carrier whose task waited for a sample, and revoked its first root. The task was killed, although its agent could still answer.

**Cause.** [The new kill](mcp-sampling-task-holds-revoke.md) took a fenced permit for a revoked carrier. No release had this bug. **Fix.** It asks whether the carrier is revoked.
A rebound carrier's elicitation is [still declined at that fence](rebound-tasks-question-is-declined.md).

**Cost.** None. **Test.** `TestHelpersAndFences` ("a rebound carrier's task is not killed").
