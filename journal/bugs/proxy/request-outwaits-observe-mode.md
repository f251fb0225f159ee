# A request without a token was sent after observe mode had ended

Status: assumed.

Found on a second reading of the proxies at edges. A node's yes had no end. So an edge that was paused after it sent the request whenever it woke, although `service observe off` had returned.
At a service that allows only some calls, the whole body is read first, so any caller could choose that moment, also at a node's own proxy.

**Fix.** A yes lasts for one second from when it was asked for. The proxy checks that once it has its connection to the upstream, and asks again if need be. The end of the mode waits for every node as before, and then for 1.25 s.
Waiting for each edge's confirmation would not have stopped a slow body, and would let a dead edge hold the end up. The MCP gateway at first checked only before it began the caller's session, so a call outlasted the mode if the server's `initialize` was slow. It then checked after that, but before its dial. It now checks once it has a connection, as `TestARequestIsConfirmedAfterItsDial` shows.

**What remains.** [An upload is now broken off](unfenced-upload-outlasts-suspension.md), but a request that the upstream has whole is not. Nothing can cover a pause between the last check and the write.

**Test.** `TestARequestThatOutwaitsObserveModeIsNotSent` failed at an edge and at a node. So did the case "a call does not outwait it" of the gateway's `TestObserveMode`.

**Later.** The suspension of a service that has been observed [is forced](../../observe-mode.md#a-suspension-no-longer-counts-such-requests) until a person confirms the end of such requests.
