# A header that was copied from a history worked for any workflow

Status: fixed. The rest is [an assumption](../../who-may-write-to-a-temporal-namespace.md).

A reader of the manual listed it. Whoever could read histories and start workflows could run any workflow under another's carrier.

**Cause.** The sealed token was not tied to its workflow.

**Fix.** The seal's nonce is now a MAC of the token and the workflow id, and an activity of another workflow fails with `FORBIDDEN`.
Associated data would be plainer, but a worker of 0.4.0 could not open such a seal, and would spend activities' attempts during an upgrade. Seals of earlier releases stay unbound.

**What stays open.** The header still works in a new run of the same id. The client seals it before Temporal has chosen a run id.
The first run could claim the carrier at the authority, for one more carrier in each manifest. But no binding to a run can keep this caller out, since the real run is open to it too.
We tried that with Temporal's plain client: it reset the finished run, took the workflow task before the worker did, and scheduled the paying activity with the history's header and its own arguments. The root paid.
Resets alone made it pay 20 more times. A header that signed each activity's arguments would leave that, and the caller's made-up signals and results.
So whoever may write to a namespace has the authority of its workflows until their roots are revoked, and only Temporal's own access control can limit that.
Go's client interceptor is not told the namespace, so each namespace needs its own secret.

We also found that a standalone activity under `WithParent` ran with no carrier and no refusal. It is now refused, as a schedule is.

**Cost.** Two MACs for each seal and each opening. **Tests.** The scenarios `copied header` and `client`, in test/integration/temporal.
