# The console stopped a carrier under a root that its question had not shown

Status: fixed.

**Found by** testers of the console. Another operator spared the carrier by a rebind while the question was open, and the click stopped it under the new root too.

**Cause.** The request named only the carrier.

**Fix.** The request has `only_under`, the epochs that were shown. The birth root's shard refuses it if the carrier has another, by the check that it makes for a limited key. Descendants that are spawned after the preview still stop, and the question says so: a condition on their number would make a carrier that keeps spawning unstoppable.

**Cost.** One new API field. The refusal is `UNAVAILABLE`, so it can take a few seconds.

**Test.** `test/integration/console/carriers.test.js`, in Chromium.
