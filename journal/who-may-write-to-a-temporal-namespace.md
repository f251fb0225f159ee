# Whoever may write to a Temporal namespace has its workflows' authority

A header that is copied from a history works in a new run of the same workflow id. This entry is a second reading of the argument that [no fix can exist](bugs/temporal/temporal-copied-header.md).

## The argument

Temporal's default authorizer has one level, write, for starting a workflow, signalling it, resetting it, taking its tasks and completing its activities (`common/api/metadata.go` in Temporal's server).
So whoever can start the copy can do all of those.

Take two namespaces. In one, an operator resets a run to before its payment, or signals it from Temporal's command line. In the other, a stranger with write access sends the same request.
The histories are equal, and so is all that a worker and the cluster see. The first must pay, since that is what a reset and a signal are for. So the second pays too.

## Attempts to refute it

| attempt | result |
|---|---|
| Bind the header to its first run. The run can claim the carrier by spawning a fixed name and its own id in one call, whose ordinals are adjacent only for the first | It stops the copy. The same caller resets the real run instead, or takes its task. It also costs two places in the manifest for each workflow, and refuses starts that rightly share a spare carrier |
| Seal a digest of the workflow's input | The copy keeps the input, and pays again |
| Have the workflow's worker sign each activity's type and arguments | It stops forged commands. Made-up signals and activity results still steer the real code |
| Sign starts, signals, updates and results too, and refuse resets | This comes closest, and leaves the caller only failures and timeouts to choose from. But Temporal's command line, its web pages and every other SDK could no longer signal or reset a workflow, and the secret would have to enter workflow code. It replaces Temporal's access control, which is the argument again |
| A custom authorizer that lets a caller read histories and start workflows, and nothing else | Here the first attempt would protect someone. But that authorizer can as well keep the caller from reading histories, or from starting ids that are not its own |

The argument stands for every interceptor that keeps resets and plain signals working. "The activity's worker sees the same either way" was too strong, since signatures can tell a forged command from a real one.

## The best behaviour

The copy gets no more than the first run had. Under another id it is refused. Under the same id its activities are children of the same carrier, the certificate counts their effects, and the revoke stops them.
The scenario `copied header`, in test/integration/temporal, checks all three in both languages.
