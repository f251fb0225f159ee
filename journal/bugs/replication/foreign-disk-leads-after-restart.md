# Another cluster's log with one entry more led, if the whole group restarted in the upgrade

Status: fixed in part.

**Found by** an attack on [the fix for logs of equal length](foreign-disk-of-equal-length.md). The ledger had 0 of 10 confirmed rows.

**Cause.** The foreign log was ahead only by entries that it did not know to be committed, so it was not [doubted](foreign-disk-joins-in-the-upgrade.md).
The others had restarted, and voted for no log short of it. It led after 3 s, and members that run 0.4.0, or are proven, compare nothing.

**Fix.** An answer to a poll now says whether its replica is unproven. An unproven replica never leads if a voter with a log is not, however long the logs are.
After 3 s with no leader, `status` names it. The operator mounts the right disk, or vouches. Earlier releases pass over the new bit.

A member's own disk looks the same, if it led and was killed with an entry on its way. Only a leader sends entries, so nothing can be compared before the election.
A first attempt was undone for that reason: `TestTheirOwnDisksAreClaimedHoweverTheNodesAreUpgraded` wanted such a disk to lead with no person, in 8 of its 16 cases.
That is to want the foreign one to lead too. The test now requires the doubt in exactly those steps, and then [a vouch](upgraded-group-still-wants-vouch.md).

| option | why not |
|---|---|
| Report only what the others have, so that one of them leads | The last entry may be confirmed, and on no other disk |
| Let another member lead just long enough to send the sample | Its first entry has a higher term, so the unproven log's last entry is lost all the same |

**Cost.** A group waits for a vouch if only a newly upgraded member could lead it. That takes a second fault, or [two nodes upgraded at once](clean-stop-after-canary-wants-vouch.md), which can also [strand a proxy's calls](../proxy/upgrade-at-once-strands-call.md).

**Not covered.** If all are unproven, one must lead. They [compare digests first](foreign-disk-leads-when-all-are-upgraded.md), where they have entries left.

**Tests.** `TestAnotherClustersLogWithOneEntryMoreDoesNotLead` and `TestAnotherClustersLogDoesNotLeadWhileItsEqualIsAway`.
