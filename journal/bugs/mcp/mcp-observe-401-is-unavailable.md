# In observe mode, a session server's 401 became "try again"

Status: fixed.

Found by the tester of observe mode. It came with [the end of lending](mcp-observe-lends-credential.md), and was in no release.

A caller with no token and a wrong credential got `UNAVAILABLE: the tool server cannot be reached; try again` for good,
and each call logged an outage.

**Cause.** The session's handshake is now made with the caller's credential, and every failure of it counted as a
server that cannot be reached.

**Fix.** A 401 or a 403 to such a caller's handshake is quoted to it, as a stateless server's is, and is not logged.
A refusal of the gateway's own credential is the operator's to mend, and is still logged.
The quote is a tool's error inside a 200, with no `WWW-Authenticate`, so an OAuth client does not refresh by itself.

**Test.** `TestObserveMode`, "the gateway lends no credential".
