# A job was polled with an expired token once the OAuth scope or client had changed

Status: fixed.

**Found by** a tester of the proxy. The revoke was still pending 20 s after the job's end.

**Cause.** An earlier credential was kept with its last token, and only the present file's grant was renewed.

**Fix.** [`Keeper.Lend`](former-upstreams-token-shows.md) renews the grant of any credential that a permit needs.

**Cost.** The earlier client's tokens are fetched for as long as one of its permits is open.

**Tests.** `TestAnotherCredentialsTokenIsRenewedAndMaskedByTheServicesKeeper` in guard/internal/outbound, and test/cases/proxy/new-oauth-client-strands-job.py.
