# Another cluster's log with one entry more leads, if the whole group restarts in the upgrade

**Found by** an attack on [the fix for logs of equal length](foreign-disk-of-equal-length.md): test/cases/disks/foreign-disk-leads-after-restart.py. The ledger had 0 of 10 confirmed rows.

**Cause.** The foreign log is ahead only by entries that it does not know to be committed, so it is not [doubted](foreign-disk-joins-in-the-upgrade.md).
The others have restarted, and vote for no log short of it. It leads after 3 s, and members that run 0.4.0, or are proven, compare nothing.

**Open.** A member's own disk looks the same, if it led and was killed with an entry on its way. Only a leader sends entries, so nothing can be compared before the election.

| option | why not |
|---|---|
| Wait for a vouch, unless all the others are unproven and so compare | Tried and undone. It stops the loss, but own disks then need a person too: `TestTheirOwnDisksAreClaimedHoweverTheNodesAreUpgraded` failed in 8 of 16 cases |
| Report only what the others have, so that one of them leads | The last entry may be confirmed, and on no other disk |
