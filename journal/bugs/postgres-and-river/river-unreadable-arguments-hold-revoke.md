# A River job with unreadable arguments held its revoke

Status: fixed.

A tester of the clients enqueued a job whose field had another type than the worker expected. The worker never ran, the revoke waited for a person, and the job was snoozed for good.

**Cause.** River decodes arguments inside all middleware, so its error looked like a worker's unmarked one.

**Fix.** After an unmarked error the fence decodes the arguments itself. If that gives the same error, the run counts as `Finished`: River retries the job, and a revoke goes on.
Decoding first would refuse jobs that a hook decrypts. `NotDone` would claim too much, since hooks and middleware have run.

**Cost.** The carrier is indeterminate. A hook's own error is still unmarked, unless the hook marks it.

**Test.** `TestAJobWhoseArgumentsCannotBeReadHoldsNoRevoke`, in test/integration/river.
