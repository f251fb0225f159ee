# With two services before one API, an agent read the other's OAuth token

Status: fixed in part.

**Found by** a tester of the proxy. Both services had one credential file. The agent made an order with the token after its revoke.

**Cause.** Notes, witnesses and the record all go by service.

**Fix.** From cluster version 7 each recorded token has a fingerprint of its token URL, client id, audience and the upstream's address. A proxy gets the fingerprints of other services' tokens of its client, and withholds an answer that has one of those tokens.
Sharing the tokens was the other choice. It fails where the two services have no process in common.

**What failed.** We first refused the second service's token, which [stopped it at the upgrade](upgrade-stops-service-with-shared-client.md). That refusal had no effect while it was `INVALID`, which `Guard.NoteSecrets` takes for the answer of a node of version 5.

**Base64.** A fingerprint finds only an exact copy, so the proxy also decodes each long word, from each of the four places where base64 could begin in it.

**Still open.** The proxy tries only the length of its own token, so a longer one shows, as test/cases/leads/sibling-service-shows-longer-token.py expects. So does an escaped or wrapped one, and a bare token of another client or address.

**Tests.** `TestServicesThatShareAnOAuthClientHearOfEachOthersTokens` in internal/core/control, test/cases/leads/sibling-service-shows-oauth-token.py and test/cases/leads/sibling-service-shows-encoded-token.py.
