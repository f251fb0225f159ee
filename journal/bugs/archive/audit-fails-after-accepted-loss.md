# After an accepted loss, `audit` failed for good

Status: fixed.

Found by a tester of the operator's tools. It listed no event of a shard whose first block had been lost, not even later ones, and said that the shard did not answer.

**Cause.** [As for lists of roots](accepted-loss-breaks-lists.md), one block that cannot be read failed its page. That fix had missed this reader.

**Fix.** Such a block is listed as one event, `lost`, which no filter hides. It costs nothing.
My first fix listed each event as a restore does, with no time. A tester showed that `--action` and `--since` then dropped them all, and exited 0.

**Test.** `TestTheAuditLogGoesOnAfterALossThatWasAccepted`.
