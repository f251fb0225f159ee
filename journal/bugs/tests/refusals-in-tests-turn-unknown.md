# Two tests of a refusal failed on a crowded machine

Status: fixed.

**Found by** runs of guard/httpguard at a load average over 300. `TestSettingsChangeEveryRunningProxy` and `TestADeclarationAboutAnEditedUpstreamEndsNoOlderPermit` got `OUTCOME_UNKNOWN` round the `INVALID` that they expect.

**Cause.** The client had made a second attempt, and rightly said that the first may have taken effect. The log that was read shows no change of leader, so it most likely left a node whose probe was late. That was not proved.

**Fix.** Both calls name their node, which the client then never leaves. The assertions are unchanged. A third test of that package then failed in the same way, so its other tests of a refused change do so too.
