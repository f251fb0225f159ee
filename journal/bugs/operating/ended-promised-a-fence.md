# The comment on `ended` promised that a carrier makes no new effect

Status: fixed.

**Found by** a tester of the core, who once saw `CheckCarrier` say `ended`, and the carrier then commit before the fence.

**Cause.** The authority answers from its own record, and does not wait for the sinks. That is by design, since only an acknowledgement promises that no sink acts. The field, which is new in 0.7.0, had a comment that said more.

**Fix.** The comment and docs/api.md say that `ended` is no acknowledgement.

**Its callers,** by reading. Only riverguard reads the field. It uses it to decide that a job cannot stand in for a duplicate, and then refuses the insert, adds an heir, or leaves the new job its own key. It settles no permit and starts no heir on that word. The MCP gateway reads `standing`, and asks about a stop only once its sink refuses the token. The SDKs read `revoked`, to end an agent early.

**Test.** None, since no behavior has changed.
