# A declaration about one MCP error ended permits after every other

Status: fixed.

Found by a tester of the MCP gateway. With `--final-status -32603`, the SDK's timeout (-32001) ended a permit, and the payment landed after the acknowledgement.

**Cause.** The gateway reported every unlisted code as -32603.

**Fix.** Only -32603 has that status. Any other code has none. Passing the real code was the first idea, but a server's code 500 would then meet a declaration about HTTP's 500.

**Cost.** Those other errors need `--finished-within` or a person. A permit that 0.4.0 left open still has the old status.

**Test.** `TestOutcomes` ("declarations") in guard/mcpguard.
