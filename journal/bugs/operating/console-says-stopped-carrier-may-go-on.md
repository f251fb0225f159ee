# The console said that a stopped, rebound carrier may go on

Status: fixed.

**Found by** testers of the console. While a permit held the stop, the page said that the carrier runs on. After the node's report was corrected, it still said that two shared carriers may go on.

**Cause.** The page added up each cut's count of shared carriers, and did not read the report.

**Fix.** If the report is whole, only carriers that some root still holds are counted.

**Test.** `test/integration/console/carriers.test.js`, in Chromium.
