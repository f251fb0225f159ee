# A group stays leaderless after its last member was upgraded

Status: fixed. [Older data is adopted offline](../../adopt-older-data.md), so this upgrade no longer exists.

**Found by** a test of replication on real processes, after [the fix for a foreign log with one entry more](foreign-disk-leads-after-restart.md).
One member lagged, the other two were upgraded, and then the third was too. There was no leader until a vouch.

**Cause.** An unproven replica noted once, as it joined, that a voter would compare nothing. It never asked again.

**Until that later fix.** A fix was made, and undone. The replica kept polling, and led once all were unproven, none had a digest that differed, and it had the last command of the best of their logs.
A tester then gave two members the disks of one other cluster. They bore each other out, and the ledger had 0 of 10 confirmed rows, where the group had waited before. A stall is better than that loss.
Requiring an overlap with every voter was not tried.

| option | why not |
|---|---|
| Apply the rule of a start again, which lets it lead if nothing contradicts it | Tried. Another cluster's log then led members that had no entry left to compare |
| Let a majority that agrees outvote the third | Tried. Two disks of another cluster then led |
| Let one group's agreement speak for the node's other groups | Some commands, such as a sink's reserve, have no time or random part, and can be equal in two clusters |

A vouch ends the wait. **Tests.** test/cases/disks/upgraded-group-still-wants-vouch.py, and upgraded-idle-group-wants-vouch.py for logs that have no command left.
`TestTheirOwnDisksAreClaimedHoweverTheNodesAreUpgraded` vouches in 8 of its 16 cases, so it does not show this.
