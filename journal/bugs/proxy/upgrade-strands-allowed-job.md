# Midway through the upgrade, jobs held revokes and the remedy was refused

Status: fixed.

**Found by** a tester of the proxy's fixes. A service's `--allow` did not cover its jobs' URLs, and `--job-allow` needed cluster version 7.

**Cause.** [The check of polls](job-poll-passes-the-scope.md) applied at every cluster version.

**Fix.** Scopes and `--allow` do not limit a poll while the cluster says that it is at version 6. Overrides in the query are refused at any version.

**Cost.** The old bug lasts until the upgrade ends. Such a service must then still give `--job-allow`, since an agent that chooses what the credential reads is worse than a revoke that waits.

**Test.** A case, which went when the program stopped running beside those below version 7.
