# A header that was copied from a history worked for any workflow

A reader of the manual listed it. Whoever could read histories and start workflows could run any workflow under another's carrier.

**Cause.** The sealed token was not tied to its workflow.

**Fix.** The seal's nonce is now a MAC of the token and the workflow id, and an activity of another workflow fails with `FORBIDDEN`.
Associated data would be plainer, but a worker of 0.4.0 could not open such a seal, and would spend activities' attempts during an upgrade. Seals of earlier releases stay unbound.

**What stays open.** The header still works in a new run of the same id. The client seals it before Temporal has chosen a run id, so there is nothing closer to bind it to.
Go's client interceptor is not told the namespace, so each namespace needs its own secret.

We also found that a standalone activity under `WithParent` ran with no carrier and no refusal. It is now refused, as a schedule is.

**Cost.** Two MACs for each seal and each opening. **Tests.** The scenarios `copied header` and `client`, in test/integration/temporal.
