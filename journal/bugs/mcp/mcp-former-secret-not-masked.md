# The gateway masked no former secret

Status: fixed. [The cluster records each secret's fingerprint](../../upstream-secret-fingerprints.md).

**Found by** reading the gateway's code. After a rotation and a restart, a tool that quotes earlier requests showed the old key.

**Cause.** The gateway knew only its present file and URL.

**Fix.** It [notes its secrets as a proxy does](../secrets/former-secret-after-restart.md), beside its lock file. The note is encrypted with the gateway's API key, its only other secret.
Gateways with default locks and one key share a note, since a restart may take another lock.

**Cost.** One small synced write at each start. A gateway whose note cannot be read does not start.

**Until that later fix.** Gateways do not talk to each other. So one with another API key or an empty disk knows no former secret, as test/cases/mcp-temporal/mcp-former-secret-after-new-key.py shows.
A note in plain text would outlast the key, but would put secrets on a disk that never had them.

**Test.** `TestAGatewayMasksFormerSecrets` in test/integration/mcp.
