# A service's other resolver voided pgguard's attempts

A tester of the clients ran the manual's mail resolver in a service that also had transactions. It voided a transaction's attempt in its own table, the revoke was acknowledged, and the transaction then committed.

**Cause.** Every resolver was given every voidable permit of its service. The proxy's resolver did the same with a `postgres/…` permit.

**Fix.** A permit's void scope shows which of rootfence's adapters admitted it, and only that adapter's resolver gets it, in Go, Python and TypeScript.
The patterns match whole scopes, so one that a service has set by hand, such as `postgres/eu`, still reaches its resolver. The proxy's resolver no longer takes those.

The first fix missed the gateway's tool calls, which had no scope. A tester of that fix had a service's own resolver void one, and the tool paid after the acknowledgement.
They now have the scope `mcp/call`. The proxy's resolver still takes permits with no scope, since release 0.3.0 wrote those and they must be decided in an upgrade.

Two resolvers of a service's own cannot be told apart, unless their effects have scopes. In Go they can then say which are theirs, with `guard.Selective`.

**Cost.** A Go type that wraps an adapter's resolver must pass on `Resolves`.

**Tests.** sdk/vectors/scopes.json in all three languages, and `TestTheResolverTakesOnlyTheProxysPermits` in guard/httpguard. `taskAtOtherGateways` in guard/mcpguard checks the scope of a call.
