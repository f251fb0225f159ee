# A tool that threw a parse error after acting was certified as refused

Status: fixed.

A tester of the gateway's fixes had a tool pay, fail to read the bank's reply, and throw -32700. The fix for [the same mistake](mcp-acted-but-refused.md) had kept that code as proof.

**Fix.** With the request's id it counts as an effect, since a real parse error has no id. -32020 and -32022 are still refusals: the protocol gives them only to a request's headers and version, so they fall under the assumption that an upstream keeps to it.

**Cost.** None. **Test.** `TestOutcomes` ("an error may follow the tool's work").
