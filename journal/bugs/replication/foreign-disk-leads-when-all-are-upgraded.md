# Another cluster's disk led if all the members were upgraded at once

Status: fixed. [Older data is adopted offline](../../adopt-older-data.md), so this upgrade no longer exists.

**Found by** a review of [the fix for a log with one entry more](foreign-disk-leads-after-restart.md), and shown on real processes. The ledger had 0 of 10 confirmed rows.

**Cause.** If all members are unproven, one must lead. One that has checkpointed has no sample to send, so the others took its snapshot unseen.

**Fix.** An unproven replica says so in its polls, and the answers then have the positions and digests of up to 32 last commands (`internal/replica/digests.go`).
Within one cluster a position names one entry. If a voter has another command at one, the replica leads only if a majority agrees with it, or after a vouch.
So the two members with their own disks elect one of them. The foreign store is then replaced, or its node exits. The script had 10 of 10 rows in both runs, and 0 in both without the fix.

| option | why not |
|---|---|
| Compare only the samples | A member that lags by one command has its sample elsewhere |
| Compare the stores | Members checkpoint at different entries |
| Put digests in every answer | Release 0.4.0 would take them for a farewell |
| Ask for a vouch unless a majority agrees | An idle group on busy nodes has nothing to compare. It would stop in each upgrade from version 1 or 2, which must be of all nodes at once. `TestTheirOwnDisksAreClaimedWithNoSample` forbids that |

**Cost.** Up to about 500 bytes in an answer between two unproven replicas. A member that is contradicted, and has no majority, stays so until it is restarted, vouched for, or checked by a leader.

**Until that later fix.** Nothing is compared if the foreign log has no command at a position where another has one. A node's log keeps none of an idle group once other groups have written some 64 MiB, or after eight restarts.
test/cases/disks/foreign-disk-leads-when-all-are-upgraded.py shows the restarts. Its form with other groups' writes showed nothing from 0.3.0, which puts those on other nodes.
[Logs whose commands are in other terms](foreign-disk-of-other-terms-leads.md) are not compared either. Two disks of one other cluster also outvote the third.

**Tests.** `TestAnotherClustersLogDoesNotLeadWhenAllAreUpgradedAtOnce` and `TestNeitherOfTwoLogsThatDifferLeadsWithoutAMajority`.
