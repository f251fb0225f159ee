# Workflows retried a token that would never work again

Status: fixed.

Found by reading the interceptors. After a restore, or once a token key was retired, activities retried `UNAUTHENTICATED` for ever, and the sweeper cancelled nothing.

**Cause.** That reason also comes from a worker with a wrong secret, key or cluster, which must not end workflows. So it was always retried.

**Fix.** If the authority refuses the workflow's token, and the worker can read that token's root there, the worker is at the right cluster and the token has ended.
The activity then fails for good, and the sweeper cancels the workflow if the root is cut.

**Limits.** A root that a restore lost looks like a wrong cluster, so its workflows still retry. A wrong cluster that has a root of the same name and epoch looks like a restore.

**Cost.** One read for each such refusal. **Test.** The scenario `ended token`, in test/integration/temporal.
