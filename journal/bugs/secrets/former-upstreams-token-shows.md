# A former upstream's OAuth token was not masked

Status: fixed.

**Found by** a tester of the proxy. After a change of upstream during a job, an agent read a valid token and used it after its revoke.

**Cause.** Each former upstream had a keeper of its own, with no witnesses, store or record. It fetched a token, and told only the other processes.

**Fix.** That keeper now only reads its file. Every poll and every question to a resolver gets its credential through `Keeper.Lend` of the service's one keeper, which has one grant for each set of OAuth settings, and announces and records each secret first.

**Cost.** A poll with a new secret waits until the control group has recorded it, and so does the revoke that waits for the poll.

**Tests.** `TestAnotherCredentialsTokenIsRenewedAndMaskedByTheServicesKeeper` in guard/internal/outbound, and test/cases/proxy/former-upstreams-token-shows.py.
