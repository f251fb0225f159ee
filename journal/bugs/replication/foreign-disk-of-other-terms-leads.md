# Another cluster's disk leads if its commands are in other terms

Status: fixed. [Older data is adopted offline](../../adopt-older-data.md), so this upgrade no longer exists.

**Found by** a tester of [the exchange of digests](foreign-disk-leads-when-all-are-upgraded.md). It is open. The ledger had 0 of 10 confirmed rows, in each of three runs.

**How it shows.** Two clusters of an earlier release have logs that end at one position. One was restarted before its effects, and the other after them. All the sinks of one are upgraded at once, and one gets the other's volume.

**Cause.** Digests are compared only at an equal term and index, and these logs have no command at one.

**No fix was tried.** One index with two terms is a contradiction if both logs end at the same position. But the digests also have entries that were overwritten, so a member's own disk could be accused, until those are left out.

**Test.** test/cases/disks/foreign-disk-of-other-terms-leads.py.
