# A tool that had acted was certified as refused

Status: fixed.

Found by a tester of the MCP gateway. The official SDK checks a result after the tool has run, and answers -32602. The certificate said "0 effects, 2 refused" of two payments, and any agent could cause that.

**Cause.** Five error codes were taken for proof that the tool had not run.

**Fix.** For `tools/call` they are `committed`, with a note in the row, as a result with `isError` is. That also holds under a 4xx, which SDKs derive from the code.
Trusting the code for a tool that is not in the gateway's list was left out, since that list may be a minute old, and servers have tools that they do not list.

**Cost.** A call with bad arguments counts as an effect. The note says that it may have been none.

**Tests.** `TestOutcomes` ("an error may follow the tool's work"). The independent check and the hostile table used -32602 as their refusal, and now use -32022. The first also has -32602 after an effect.
