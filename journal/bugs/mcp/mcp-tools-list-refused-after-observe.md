# A list of tools without a token was refused after observe mode

Status: fixed.

Found by a tester of the MCP gateway. The process of the callers without a token had announced its own tools, so their lists went to it as fenced calls, also once the mode was off.

**Fix.** A list without a token always comes from the gateway's copy. **Cost.** In observe mode such a caller does not see tools that only its own process has.

**Test.** `TestObserveMode` in guard/mcpguard.
