# A tool's call that is answered with 303 is recorded as committed

Status: fixed.

**Found by** a tester of the MCP gateway. A login proxy before a server at a URL answered a tool's call with a 303 to its page. No tool ran, and the ledger had the call as `committed`. A 302 gives `unknown`. The guide gives `committed` only for a result, and a certificate must say truly what has happened.

**Cause.** `observe` hands every status from 300 up to `guard.KindOfStatus`, where a 303 is `Done`, as it is for an HTTP API. MCP gives it no such meaning.

Release 0.6.0 has it too.

**Fix.** A 301, 302, 303 or 304 ends the permit as `unknown`, for every method. It cannot be `refused`, since a 303 may follow work that was done.

**Cost.** A read that gets one of these is `unknown` too, unless it is declared to have no effects. It was `committed`.

**Test.** [The case](../../../test/cases/connectors/redirected-tool-call-is-committed.py).
