# A console page that was opened while its node was down never loaded

Status: fixed.

**Found by** testers of the console. The list of roots kept its error after the node had returned. Services and a revoke's preview did too.

**Cause.** Their first calls were outside the loop that retries.

**Fix.** Those calls go through that loop.

**Test.** `test/integration/console/claims.test.js`, in Chromium.
