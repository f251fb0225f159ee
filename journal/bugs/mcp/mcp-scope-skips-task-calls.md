# A carrier with a scope could steer a sibling's task of any tool

Status: fixed.

Found by a tester of the MCP gateway. A carrier that could only read confirmed a sibling's `delete_all` with `tasks/update`.

**Cause.** Requests about a task were admitted as the guard's own bookkeeping, which every scope covers.

**Fix.** A task keeps its tool's name. Every request about it is checked against the token's scope as that tool's call, and an update or a cancellation is admitted as one, so the service's own list applies too.

**Cost.** None. **Test.** `TestARequestAboutATaskIsCheckedAsItsTool`.
