# A null progress token got no answer

Status: fixed.

Found by a tester of the MCP gateway. The official stdio servers drop a request whose `progressToken` is null, so the call timed out and held its revoke.

**Cause.** The gateway replaced the token only if it was not null. **Fix.** It leaves a null one out. **Cost.** None.

**Test.** `TestUncommonForms` in guard/mcpguard.
