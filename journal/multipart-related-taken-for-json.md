# A multipart/related upload was read as JSON

Found by a tester of the proxy. With `type="application/json"`, an upload with a zero byte was refused, and a retry with a new boundary got `KEY_REUSED`. The cause is that of [the decoy](override-passes-the-check.md).

**Fixed:** the refusal. A body that begins with its boundary is no JSON. `TestARequestWithTwoReadingsIsCheckedByBoth` shows it.

**Open:** the retry with a new boundary. Its digest would have to leave the boundary out, which changes the upstream key, so a sibling's repeat across the upgrade would act twice. That is worse than a clear refusal.
A fix must apply only to roots that are created after the upgrade.
