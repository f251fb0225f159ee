# A service's other resolver voided pgguard's attempts

Status: fixed.

A tester of the clients ran the manual's mail resolver in a service that also had transactions. It voided a transaction's attempt in its own table, the revoke was acknowledged, and the transaction then committed.

**Cause.** Every resolver was given every voidable permit of its service. The proxy's resolver did the same with a `postgres/…` permit.

**Fix.** A permit's void scope shows which of rootfence's adapters admitted it, and only that adapter's resolver gets it, in Go, Python and TypeScript.
The patterns match whole scopes, so one that a service has set by hand, such as `postgres/eu`, still reaches its resolver. The proxy's resolver no longer takes those.

The first fix missed the gateway's tool calls, which had no scope. A tester of that fix had a service's own resolver void one, and the tool paid after the acknowledgement.
They now have the scope `mcp/call`.

The proxy still took permits with no scope, since release 0.3.0 wrote those, and so voided those of a service's own guard. Nothing else in a permit tells the two apart.
It now follows their jobs, and never asks the upstream's resolver about one.

## Two resolvers of a service's own

The same tester had a biller's resolver void a mailer's attempt, which then landed after the acknowledgement.
The sink sees the same calls from two copies of one program, each of which must void a paused peer's attempts, as from two programs, which must not. Only the owner can tell them apart.

**Fix.** A resolver's `failed` or `unknown` now counts only if it has claimed the attempt's void scope: with `guard.Selective` in Go, and `resolves` in Python and TypeScript.
Any other resolver still settles what it finds, and warns at its start. A node's resolver needs no claim for the attempts of nodes, which all run one program.

| attempt | why it was dropped |
|---|---|
| Fail an attempt only once all of a guard's resolvers have voided it | This was the first fix. It missed other processes, and a stopped resolver that kept failing blocked its replacement |
| Trust a resolver with no claim for its own guard's attempts | Built and undone. It keeps that block, and a guard may send effects whose resolver runs elsewhere |
| Take a name from the code | It changes with a refactoring, and is `resolve` in most programs |

**Cost.** Every program with a resolver of its own must add a claim. Until then a dead holder's attempt that did not land needs a declaration or a person.
A resolver that is its service's only one may claim the empty scope, which also covers permits from before the change.
An open permit of a 0.3.0 proxy that is no job needs a 0.3.0 or 0.4.0 leader, a declaration or a person. A Go type that wraps an adapter's resolver must pass on `Resolves`.

**Tests.** sdk/vectors/scopes.json in all three languages, and `TestTheResolverTakesOnlyTheProxysPermits` in guard/httpguard. `taskAtOtherGateways` in guard/mcpguard checks the scope of a call.
`TestTheProxysResolverDoesNotVoidAnotherGuardsAttempt`, `TestANodesResolverVoidsOnlyTheAttemptsOfNodes`, and `TestOneResolverDoesNotVoidAnothersAttempt` in guard, with its like in Python and TypeScript.

The stand-ins' resolver first made no claim, so it no longer voided the permit of a holder outside the nodes, and `TestOnRealProcesses` waited for good. It then claimed the empty scope, which was wrong too.

## A node's resolver took an outside program's attempt

A tester of the guards had three more finds. In the first two, an effect landed after the acknowledgement.

| how it showed | cause | fix |
|---|---|---|
| A node voided the attempt of a program under `NewUnderLock` | A node's attempt was guessed from a dot in its holder, which every lock writes | Nodes write a mark that no other guard does: `~e` for the embedded upstream, and `~h` for a handler. Each voids only its own |
| The stand-in `mail` voided the attempt of a program that guarded `mail` | It claimed the empty scope | It claims only `stand-in`, which the dead holder of `TestOnRealProcesses` now names |
| The manual's resolver was never asked about a River job, or as an embedded upstream | Neither has an `Effect` to name the scope, and the manual left out `guard.Scoped` | The example has a `VoidScope` method. An embedded upstream also gets its own attempts with no scope, whatever it claims |

Giving the stand-in's own attempts a scope was not built, since those that 0.4.0 left open would have had no resolver.

**Cost.** Two bytes in a node's holders. An attempt of a 0.4.0 node has no mark. The same lock [proves too little](../proxy/upgraded-follower-voids-at-other-upstream.md),
so it waits for a 0.4.0 node, a claim of the empty scope, a declaration or a person. So does a handler's attempt whose only resolver is the embedded upstream.

**Tests.** `TestANodesResolverVoidsOnlyTheAttemptsOfNodes` and `TestTheExampleClaimsAnEffectThatNamesNoScope` in guard, and `TestTheResolverClaimsNoOtherProgramsAttempt` in internal/dev/standin.
