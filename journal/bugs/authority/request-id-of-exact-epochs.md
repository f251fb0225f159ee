# A revoke of exact epochs did not read its request id

Status: fixed.

**Found by** [the independent check](../../independent-check.md), which expected `KEY_REUSED` when a used id came with other epochs. The call revoked the epochs that it named.

**Cause.** Only a call whose set could change pinned its id.

**At first the promise was weakened instead.** The id's shard may be down while the epochs' shard is up, and the agents would then go on. An id that is kept with the epochs never meets a call at another shard.

**Fix.** The id is pinned at its shard before the cut. If that shard is silent for 1.5 s, the epochs are cut all the same, and the answer is `OUTCOME_UNKNOWN` until the id can be checked.
So no success hides a reused id, and no agent waits long for another shard. The Python and TypeScript clients no longer make up an id for exact epochs. The Go client never did.

**Cost.** Such a call with an id makes a read and one more commit, and leaves a small pin. A program that sends one id with several lists is now refused, and must leave the id out.

**Tests.** The scenario of revokes by selector in internal/server/front, `TestExactEpochsAreCutWhileTheShardOfTheirRequestIDIsSilent`, and the independent check, which expects `KEY_REUSED` again.

**`Suspend`** was left out at first, because every client gives it an id, so every suspension would wait for a second shard. It now has the same check, in the same scenario.
With an id whose shard is silent, the suspension begins 1.5 s late, and its answer is `OUTCOME_UNKNOWN` in place of a success (`TestASuspensionDoesNotSucceedBeforeItsRequestIDIsChecked`).

Two earlier versions were wrong. The first gave `OUTCOME_UNKNOWN` in place of `OVERRULED` and `PENDING` too (`TestASuspensionDoesNotFailForTheShardOfItsRequestID`), and a third of the clients' ordinary suspensions kept failing.
The second skipped the check, as a review found. It never called a running root suspended. But a used id succeeded with other roots, and the same call got `KEY_REUSED` once the shard was back.
A new id also stayed free, so a later call could fix another set for it. The clients now [draw their ids beside the root](stop-by-name-needs-other-shard.md). The console does not, so it can show `OUTCOME_UNKNOWN`.

Two revokes by one key, with one reason and within an hour, are one incident. That is its definition, since a command that is run again must join the first run's.
