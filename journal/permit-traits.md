# Permits have typed traits

**The problem.** The sink decided what may end a permit by matching text. A reference that began with `202 Accepted: ` was a job. Helper processes were disguised as an MCP task with no id.
A void scope that ended in `&at=job` might start a job, one that began with `mcp/helpers` was a hold, and its last 17 bytes could name the upstream.
Three regular expressions told which adapter owned a permit, and each SDK repeated them.
Each mark had been chosen so that older nodes would read it harmlessly. A design review found them in five files of the sink, and a service's own text could match one by chance.

**The design.** `Admit` has the fields `adapter`, `upstream`, `upstreamMoved` and `outlasts`, and `Settle` has `outlasts`. From version 6 the log stores them, in four bytes and the place.
If a request states them, the sink does not read its text. Otherwise `internal/wire/traits/text.go` does, and is the only code that knows the marks' meaning.
A listed permit always has its traits, so the SDKs need their expression only for a node of release 0.5.0.

`upstream` alone was a wrong guess. A place whose service has never moved takes the declarations that name no place, and one whose service has moved must not, so that needs a second field.

## Options for the upgrade

| option | why not, or what it costs |
|---|---|
| Adapters send only the fields | A node of 0.5.0 ignores unknown fields over gRPC, so a declared time would end a job's permit. A resolver of 0.5.0 would take an adapter's permit for its own |
| Adapters ask for the cluster's version first | That mends the nodes, and not the resolvers, which are upgraded apart from them |
| The node reads the marks once, and stores only traits | Old resolvers still need the text in lists. It also puts three regular expressions on every admission |
| **Adapters state traits, and the guard adds the marks in one place** | The place is stored twice for one release, 17 bytes, and only at a service whose upstream was set |

With the last, `Traits.Spell` and `FitsScope` can be deleted once no program of 0.5.0 is supported. The readers stay, since old entries are replayed for good.
Before version 6 a node drops traits that the marks repeat, and refuses any others, so none is lost unseen.

The SDKs' guards, and a Go service's own effects, state no traits. They have none to state, and a node of 0.5.0 refuses unknown fields in JSON.

## What is still text

- A reference still holds its adapter's own data, such as a job's path. The sink no longer reads it.
- The marks at the end of a holder, such as `~g`, say who may settle as that holder, and how the upstream's key is derived.
- The Sink API tells the proxy's 202 from another guard's by its reference, to know whether an empty result is an answer. That decides a replay, and ends no permit.
- `pgguard.DB.Resolves` takes a scope, since it is public and services call it.

A permit with a part that only the gateway can close was considered too: see [one spare for each call](mcp-one-spare-for-each-call.md).

**Tests.** `internal/wire/traits` holds the marks to the strings of release 0.5.0. `TestADeclaredTimeGoesByStatedTraitsAndOtherwiseByText` and `TestAPersonIsRefusedByStatedTraits` are in internal/core/sink,
and `TestTraitsAreStoredFromVersionSixAndNeverLostBefore` is in internal/server/sinkapi. sdk/vectors/scopes.json has the cases that all three languages pass.

## The second reading

The adapters' own tests were run against real clusters at version 5: all nodes of release 0.5.0, a third of them, or only one authority node. The gateway met all three, and the proxy the last two.
pgguard and riverguard met the first and the last, and both SDKs' guards the first two. Only the gateway and the proxy ran their whole suites, against the last. No request was refused for its traits.
The tests that failed need version 6 or a restore, or read `adapter` from a list of an old node.

Ten scripts of earlier gateway bugs ended alike with the new gateway on old nodes, and the old gateway on new ones.
An old and a new gateway also served one service through a rolling upgrade, with a call in doubt from before it, two from during it, and one from after it at each.
At version 6 every permit listed the right traits, no hold could be settled before its call, and no helper outlived its revoke.
