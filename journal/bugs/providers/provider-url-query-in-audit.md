# The audit log had the query of a provider's keys URL

Status: fixed.

**Found by** a tester of the archive. An auditor's key could read a secret in `--keys-url` with `audit`, even after the provider was removed. Only the archive's copy hid it.

**Cause.** The `set-provider` event spelled the URL as it was given, as it has since 0.3.0.

**Fix.** The event hides the URL's secrets, as a service's event does. Events that older releases wrote stay as they are on the nodes, so the changelog says to change that secret.

**Cost.** The event also hides each segment of the path that could be a key, such as a tenant's id.

**Test.** `TestAProvidersEventHasNoSecretOfItsURL`.
