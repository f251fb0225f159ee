# With two services before one API, an agent read the other's OAuth token

Status: fixed in part.

**Found by** a tester of the proxy. Both services had one credential file. The agent made an order with the token after its revoke.

**Cause.** Notes, witnesses and the record all go by service.

**Fix.** From cluster version 7 each recorded token has a *trace*: its length, its punctuation, and a hash of 16 bits of its last 8 bytes. A proxy or gateway that sends any secret gets the traces and fingerprints of every other service's valid tokens.
It hashes the 8 bytes at each offset of an answer. Where a trace fits, the fingerprint decides, and the answer is withheld. It searches again after undoing escapes, line breaks and base64.
Only while a token without a trace is valid, as one from release 0.6.0 is, does a proxy still withhold text that resembles its own token.

A service without OAuth first asks its node whether any other service has recorded a token, and only then depends on the control group. So a cluster without OAuth still outlasts that group's outage.

**Cost.** Where a service with OAuth has such a neighbour, each new token waits a second for its first use. The neighbour's answers take longer to search, and are withheld if the control group is down for over 10 s. A trace tells other services' proxies a token's length, its punctuation and 16 bits about the rest.

**What failed.**

- Refusing the second service's token [stopped it at the upgrade](upgrade-stops-service-with-shared-client.md).
- Hashing every run of the length of the proxy's own token [missed other lengths](shared-clients-longer-token-shows.md), [was slow](shared-client-slows-large-answers.md) and [needed a token of its own](renewal-uncovers-siblings-token.md).
- Sharing the tokens themselves was not built. It fails where the two services have no process in common, and gives each edge every service's credentials.

**Still open.** A service without any credential does not search its answers at all, as test/cases/leads/service-without-secret-shows-siblings-token.py shows. To search them would withhold its archives and other compressed answers.
By reading, a node that is cut off from the control group when the cluster's very first token is recorded can also show that token, until its lease and its calls have ended. To close that, every cluster would need the control group for its answers.

**Tests.** `TestServicesHearOfEachOthersValidTokens`, `TestATracedTokenIsFoundWhateverItsShapeAndSpelling`, test/cases/leads/fixed-key-service-shows-siblings-token.py, and the cases in test/cases/leads whose names begin with `sibling-service-shows`.
