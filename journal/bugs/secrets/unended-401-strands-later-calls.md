# While a new OAuth token waits, a 401 with no proved end leaves other roots' permits open

Status: fixed.

**Found by** a tester of the HTTP proxy. Two services used OAuth, and an API ended its sessions early. Its 401 had no length, and ended only with its connection. After one agent had met that 401, another root's write was sent with the dead token too. Its permit stayed open, and its root's revoke stayed pending.

**Cause.** Since [the fix of a delay](one-agents-401-holds-other-roots.md), a request goes with the rejected token after 250 ms, because a second 401 would free its key and let the proxy send it again. That holds only for a 401 whose end is proved.

It is new since 0.6.0, where that write gets the new token and commits.

**Fix.** A token's rejection records whether the 401's end was proved. If it was not, requests wait until the new token may be used.
The rule that such an answer leaves its permit open has not changed, since a handler may send its status and work on. So the first 401 still leaves one permit open, as in 0.6.0.

**Cost.** At such an API, an agent that provokes a 401 delays the proxy's other calls by about a second, until the proxy has 8 valid tokens.

**Test.** `TestAfterA401WithNoProvedEndRequestsWaitForTheNextToken`, `TestARejectionSaysWhetherItsEndWasProved` and [the case](../../../test/cases/proxy/unended-401-strands-later-calls.py). The case runs only by hand, because its token endpoint must answer within 250 ms.
