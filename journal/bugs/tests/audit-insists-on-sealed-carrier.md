# The simulator's audit insisted on an effect from a carrier that was sealed meanwhile

Status: fixed.

**Found by** seed 5500000000, after a new kind of entry had shifted its timing. It reported no progress after healing.

**Cause.** The audit asks once whether a carrier is live, and then insists on an effect at each of its services. This carrier had finished, and its shard sealed it between its first service and its second. `REVOKED` was the right answer.

**Fix.** The audit insists for as long as the history has the carrier as live. Scripts still insist without condition.

**Test.** `make sim SEED=5500000000`.
