# An application's own failure of the type SUSPENDED was run again for ever

Status: fixed.

A tester of the Temporal interceptors failed an activity with that type, for a customer's suspended account. The workflow never got the failure.

**Cause.** The interceptor knew its own failure by the type alone.

**Fix.** Its failures now have the detail `rootfence`, and only those are waited out. Runs of earlier releases keep the old test, since their histories have no such detail.

**Cost.** An activity worker of 0.4.0 sets no detail, so upgrade those before the workflow workers. **Test.** The scenario `own failure`, in test/integration/temporal.
