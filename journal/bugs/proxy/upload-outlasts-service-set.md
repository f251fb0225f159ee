# A slow upload was admitted by the old settings

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. Its body ended 3 s after `service set --upstream` had returned, and it went to the old upstream.

**Cause.** The proxy read the settings and [its lease](stale-node-serves-by-old-settings.md) only when the head arrived.

**Fix.** It looks again after the body, and refuses with `STALE_VIEW` if they differ. Such an upload must be sent again.

**Test.** `TestARequestWhoseBodyOutlastsTheSettingsIsRefused` in guard/httpguard.
