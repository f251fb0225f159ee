# The console worded stops as revoked roots

Status: fixed.

**Found by** testers of the console. A shared carrier's stop led to "Already revoked: 2 roots", on a page that auditors could not open. Incidents said "2 roots", and a seal was a "stop of one carrier".

**Cause.** Stops used the page and the counts of revokes.

**Fix.** Several stops have a page of their own, which only reads. Counts tell roots, stops and seals apart. The list of incidents says "roots or stops", since the stored count has both, and an incident's page says which.

**Test.** `test/integration/console/carriers.test.js`, in Chromium.
