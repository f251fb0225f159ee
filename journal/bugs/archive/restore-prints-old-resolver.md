# A restore printed the old upstream's resolver for the new one

Status: fixed.

**Found by** a tester of the archive. A proxy had been moved with `service set --upstream`. After a restore, the printed command gave the new upstream
the resolver from node.json. That voided an attempt which it had never seen, and a payout landed after the acknowledgement.

**Cause.** The restore merged node.json with the settings by a rule of its own, and the proxy's had an exception for the resolver.

**Fix.** Both call `declared.InForce`. Two URLs that look equal only because the archive hides a part of them count as different.
From version 5 a restore point also says whether the upstream was edited in node.json, and then the first one's resolver and declarations are not printed.

**Cost.** Where a URL is hidden, a resolver that was in force is not printed.

**Tests.** `TestARestorePrintsAResolverOnlyForItsOwnUpstream` and `TestARestorePrintsNothingOfTheFirstUpstreamForAnEditedOne` in internal/cli.
