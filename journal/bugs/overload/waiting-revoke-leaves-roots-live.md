# A large revoke gave up cuts, and waited while their roots acted

Status: fixed.

**Found by** a tester of overload. 40,000 roots were revoked by label with a wait of 90 s. After 75 s up to 13,753 of them were live on an idle cluster, and the call said so only when its wait was over.

**Cause.** All chunks went to their shards at once, so the last ones spent their 5 s of retries behind the first. A chunk that failed was never sent again, and the call went on following the others.

**Fix.** A large call has four chunks under way at a shard. A cut that is still not confirmed ends the wait with `OUTCOME_UNKNOWN`, so that the caller repeats the call at once. A suspension does the same.

**What was set aside.** Retrying inside the call until `waitMs` is over was the first plan. A node that is cut off from a shard would then have held its caller for up to five minutes, while another node could have made the cut. For a time the node went on trying such a cut after the call had ended. That was removed with [the kept revokes](../archive/no-revoke-while-store-is-down.md).

**Cost.** A revoke of over 1,024 roots needs one more request for each chunk. While one shard is silent, a call no longer waits past 5 s for the other shards' acknowledgements.

**Test.** `TestNoCutIsGivenUpBehindItsOwnCallsOthers`, `TestAnUnconfirmedCutEndsTheWaitSoThatTheCallCanBeRepeated`, and the case `stress/waiting-revoke-leaves-roots-live`. On a crowded machine its revoke answered early with `OUTCOME_UNKNOWN`, which the case accepts.
