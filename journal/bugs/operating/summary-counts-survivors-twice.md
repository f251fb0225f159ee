# A revoke's summary counts some survivors twice

Status: open.

**Found by** the fixer of [the same mistake in the console](console-untruths.md). Two revoked roots shared twelve rebound carriers, and the summary counted fourteen.

**Cause.** `Report.Counts` adds up the epochs' counts, and takes off only the carriers that both name. An epoch names its first ten.

**What is left.** No fix has been tried. The report lists each shared carrier once, but not its bucket under each epoch, which an exact count needs. The count is never too low.

**Test.** The case `leads/summary-counts-survivors-twice`, which is expected to fail.
