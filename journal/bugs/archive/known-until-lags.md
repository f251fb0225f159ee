# A restore's "known until" fell far behind in rolling restarts

Status: fixed.

**Found by** the check of a record under faults. The restore said so truthfully, but `status` was healthy, and the time was well over 10 s old.

**Cause.** The time stands at the oldest final certificate that is not in the archive, and one is copied only once it is signed. A leader signed those that nobody had asked for after 5 s, and each new leader began that wait again.

**Fix.** A new leader signs at once those that it inherits, and the wait is 1 s.

| the largest lag in `archive check`, with a revoke every 0.1 s | before | after |
|---|--:|--:|
| 20 s with no fault | 9.1 s | 5.7 s |
| 35 s of restarts of the authority's nodes, a second apart | 44.3 s | 5.8 s |

Each is one run on a crowded machine. What is left is the wait, the signer's tick of 1 s, and the 3 s between restore points.

**Cost.** A certificate that is first asked for 1 to 5 s after its revoke is rendered twice.

**Test.** `TestAShardAsksForASignatureUntilItIsStored`, which used to assert the new leader's wait.
