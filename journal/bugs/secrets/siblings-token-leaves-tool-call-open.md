# A tool's result that quotes another service's OAuth token leaves its call open, and holds the revoke

Status: fixed.

**Found by** a tester of the masking of other services' tokens. With no fault, a tool server answered a call with a result that quoted another service's valid token. The agent got `OUTCOME_UNKNOWN`, the permit stayed open, and the root's revoke was still pending after 15 s. The guide to credentials says only that such an answer is withheld. Another withheld result gives `ANSWER_UNAVAILABLE` and a `committed` row, and the revoke passes.

**Cause.** For another service's token, `Credential.find` returns one span for the whole text, and `MaskKnown` overwrites all of it. The gateway parses a message after masking it, so it sees only asterisks, and takes them for a reply that does not answer the call. Gateways search for these tokens since 33badb2d.

Release 0.6.0 passes the result on with the token in it, and ends the call.

**Fix.** `MaskKnown` overwrites only the stretches between quotation marks that have the token, so JSON keeps its shape. The answer is withheld as before. If the token is still found after that, the whole text is overwritten.

**Test.** [The case](../../../test/cases/proxy/siblings-token-leaves-tool-call-open.py), and `TestAMessageThatQuotesATracedTokenKeepsItsShape`.
