# A group stayed leaderless after its last member was upgraded

**Found by** a test of replication on real processes, after [the fix for a foreign log with one entry more](foreign-disk-leads-after-restart.md).
One member lagged, the other two were upgraded, and then the third was too. There was no leader until a vouch.

**Cause.** An unproven replica noted once, as it joined, that a voter would compare nothing. It never asked again.

**Fix.** While it has no leader, it polls the voters at each tick. It may lead once all are unproven, none has a digest that differs,
and it has the last command of the best of their logs (`isBorneOut` in `internal/replica/digests.go`).

| option | why not |
|---|---|
| Apply the rule of a start again, which lets it lead if nothing contradicts it | Tried. Another cluster's log then led members that had no entry left to compare |
| Let a majority that agrees outvote the third | Tried. Two disks of another cluster then led |
| Let one group's agreement speak for the node's other groups | Some commands, such as a sink's reserve, have no time or random part, and can be equal in two clusters |

**Cost.** A poll to each voter every 50 ms while such a group has no leader. No format changes.
Two disks of one other cluster pass if the third has no command at their positions, as they do [at a start](foreign-disk-leads-when-all-are-upgraded.md).

**Still open.** A group whose logs have no command left waits for a vouch: test/cases/disks/upgraded-idle-group-wants-vouch.py. Another cluster's disk would look the same.

**Tests.** `TestAGroupElectsALeaderOnceItsLastMemberIsUpgraded`, `TestAnotherClustersLogDoesNotLeadOnceTheOthersAreUpgraded` and `TestTwoLogsOfAnotherClusterDoNotLeadOnceTheThirdIsUpgraded`.
`TestTheirOwnDisksAreClaimedHoweverTheNodesAreUpgraded` vouched in 8 of its 16 cases, which hid this. Six of those now finish the upgrade with no vouch.
The other two have [members that are already claimed](clean-stop-after-canary-wants-vouch.md).
