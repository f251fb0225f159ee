# After an accepted loss, two carriers had one id

Status: fixed.

**Found by** a tester of `node vouch --accept-loss`. The surviving authority node had missed a spawn. The next carrier got the same id, and its effect was skipped with the first one's receipt.

**Cause.** The root's count of carriers went back, while the lost carrier's token and rows stayed valid at the sinks.

**Fix.** The flag is removed. [A related entry](accepted-loss-skips-cuts.md) has the reasons and the cost.

**Test.** test/cases/disks/accepted-loss-reuses-carrier-id.py.
