# A service's other resolver voided pgguard's attempts

A tester of the clients ran the manual's mail resolver in a service that also had transactions. It voided a transaction's attempt in its own table, the revoke was acknowledged, and the transaction then committed.

**Cause.** Every resolver was given every voidable permit of its service. The proxy's resolver did the same with a `postgres/…` permit.

**Fix.** A permit's void scope shows which of rootfence's adapters admitted it, and only that adapter's resolver gets it, in Go, Python and TypeScript.
The patterns match whole scopes, so one that a service has set by hand, such as `postgres/eu`, still reaches its resolver. The proxy's resolver no longer takes those.

Two resolvers of a service's own cannot be told apart, unless their effects have scopes. In Go they can then say which are theirs, with `guard.Selective`.

**Cost.** A Go type that wraps an adapter's resolver must pass on `Resolves`.

**Tests.** sdk/vectors/scopes.json in all three languages, and `TestTheResolverTakesOnlyTheProxysPermits` in guard/httpguard.
