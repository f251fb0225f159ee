# A plugin that encrypts arguments made a repeated insert act twice

Status: open.

Found by a tester of the connectors. The same insert was made twice through a client with such a plugin, and made two effects.

**Cause.** The carrier's name and the effect's digest came from the encoded arguments, which the plugin had rewritten with a new nonce.

**The attempt that failed.** Both were taken from `json.Marshal` of the arguments that the caller gave, and the digest was kept in the job's metadata. That mended the case, and was undone because it broke rollouts, even without a plugin.
A worker of 0.6.0 digests the arguments as `jsonb` returns them, with spaces, so the two releases disagreed about every job. A retry at the other release [was cancelled](job-retried-by-other-release-is-cancelled.md), or [sent another upstream key](retry-at-other-release-changes-upstream-key.md).
With a plugin that rewrites arguments in the same way each time, the carrier's name changed, and [an insert that was repeated across the upgrade acted twice](insert-repeated-across-upgrade-acts-twice.md). What a plugin added also no longer told two jobs apart.

To store the digest only for rewritten arguments would spare programs without plugins, and would still break those whose plugins work today.

The guard sees the same of two programs: equal arguments before the plugin, and different bytes after it. In one the plugin adds a nonce, and one effect is right. In the other it adds a tenant from the context, and two effects are right, as they are made today. So no rule about those bytes serves both.
To call the plugin twice would tell those two apart, but not a nonce from a nonce with a tenant, whose second job would then be lost. It would also repeat whatever else the plugin does.

**What stays open.** All of it. The same code in `Config.Middleware` makes one effect.

**Test.** test/cases/connectors/plugin-makes-repeated-insert-act-twice.py is expected to fail.
