# A unique job with a retired token swallows its parent's next insert

Status: fixed.

**Found by** a tester of the connectors, with River. An agent inserted a unique job, and the token key was rotated. A second agent inserted a duplicate with a token of the new key, and the old key was retired. The first agent then inserted the job again with its new token, and that insert succeeded. The worker failed the job with `UNAUTHENTICATED` until River discarded it, although both duplicates had live carriers. The River guide says that a queued job stands for its duplicates. The guide to rotation advises waiting for old carriers to end, unless the key has leaked.

**Cause.** `hasEnded` counts a token that the cluster does not accept as ended, so `checkStandIn` goes on to the live heir and accepts the insert. But `orHeir` passes a job on only for `REVOKED`, so no heir ever gets a job whose own token is refused.

Before ae0e5ccb the job's own parent got `KEY_REUSED`, cancelled the job and inserted it again, and the job was worked. Release 0.6.0 loses the insert too.

**Fix.** `checkStandIn` counts no heir of a job whose own token is refused, so every parent's insert fails with `KEY_REUSED`. The job cannot pass on, since only its own token can show whether it has acted.

**Cost.** None. The job fails like any other whose key is retired, and the duplicates from before that moment end with it.

**Test.** [The case](../../../test/cases/connectors/retired-key-swallows-parents-insert.py). `TestAJobWhoseTokenIsRefusedStandsForNoDuplicateDespiteALiveHeir` is the quick test.
