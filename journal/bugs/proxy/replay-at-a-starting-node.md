# A node that had just started answered replays with STALE_VIEW

Status: fixed.

**Found by** testers of the cluster under load.

**Cause.** A node honours no token before its first lease from the control group, since the token's key may be retired. API keys waited a moment for that lease, and tokens did not.

**Fix.** Tokens wait too, for up to a second, and not at all once two polls have failed.

**Limits.** A node that cannot reach the control group after its start still refuses, since a replay's answer must not go to a retired token.
So does a deposed leader that lacks the row, until it learns of its successor. Both answers ask for a retry.

**Test.** `TestATokenWaitsForTheFirstLease`.
