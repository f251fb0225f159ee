# An error with no id on a call's stream ends its permit as refused, while the tool works on

Status: fixed.

**Found by** a tester of the MCP gateway. A server at a URL had answered a tool's call with 200 and begun its stream. It sent an error with a null id there, as JSON-RPC has a server do for a message that it cannot read, and went on with the tool. The gateway recorded the call as `refused`. The revoke was acknowledged, and the tool acted 7 s later. That breaks the promise that nothing commits after an acknowledgement, and the ledger is wrong too. The server is scripted, and no SDK is known to do this.

**Cause.** `answers` in toolserver/http.go takes any error without an id for the request's response, also inside a stream whose status has shown that the request was read. `observe` then finds no id, so `mayHaveRun` is false and the code counts as a refusal.

Release 0.6.0 has it too.

**Fix.** In a stream with a 2xx status, only a response with the request's id ends a fenced request. An error with no id still counts as the whole body of an answer, under a failing status, and in the gateway's own handshake.

**Cost.** If such a stream has only that error and then ends, the permit stays open, as for any stream that ends with no response.

**Test.** [The case](../../../test/cases/connectors/idless-error-ends-running-call.py). `TestMalformedAnswers` has the stream with only that error.
