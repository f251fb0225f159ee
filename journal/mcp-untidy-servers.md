# Tool servers and logs that misbehave in ordinary ways

Trials of the gateway with servers that are careless, but not hostile, found four faults. Three of them held a revoke or stopped the service.

## A malformed answer

Python's `json.dumps` writes `NaN`, a handler returns `null`, or a library prints progress with no line end. The gateway took the answer for noise, and the permit stayed open although the tool had finished.

| option | verdict |
|---|---|
| End a permit at any line that has the call's id | A logged copy of the request has it, and the revoke would be acknowledged while the tool ran |
| Give the agent `null` for `NaN` | That is a value which the tool did not return |
| **Accept only a whole, outermost JSON-RPC response, and never change a value** | Chosen |

With `NaN`, `Infinity` or a result that is no object, the permit ends and the agent gets `ANSWER_UNAVAILABLE`. That holds over HTTP too.
A response that shares its line with other text reaches the agent whole. It may be only a copy in the server's log, so it first gives way for 1 s to a response on a line of its own.
A second reader asked whether a logged answer of some other JSON-RPC service could end a permit. It cannot by chance, since a call's id has 49 random bits.
An answer without `"jsonrpc": "2.0"` is still noise, since structured logs have `id` and `result` too.

## A log that nobody reads

A tool server had the gateway's own standard error. When the reader of that stalled, tools blocked, and when it ended, they died in the middle of a call.
The first thought was to drain a pipe in the gateway. But a server goes on with its calls after its gateway is killed, and would then die of that pipe.
So the supervisor drains it, into the same bounded queue that the gateway's own lines use.

## A renewed certificate

The gateway read its TLS files once, and a node every second. Both now use `internal/server/keypair`. The credential file is still read once, as the guide says.

## A first contact that fails

Every failure had the advice "check that it runs and speaks MCP". The error now names a redirect's target, without its query and with secrets masked, and the flag to change after a 401, 403, 404 or 405.

**Tests.** guard/mcpguard/malformed_test.go, guard/mcpguard/internal/supervisor/log_test.go and `TestTheGatewayServesARenewedCertificate`.
