# A witness that was vouched past kept a farewell, and let an old disk join

**Found by** reading: [the farewell's entry](farewell.md) named it as not covered. A script of the simulator then showed it.
With A down, B stops cleanly and leaves its farewell with C. C is cut off, A returns, and an operator vouches for B, or removes C as dead. A and B commit.
B is put back on the disk of its stop, and reaches only C, which gives it the farewell. B and C then overwrite what A and B had committed.

**Cause.** A farewell is safe only if no run joins without asking a witness, and an operator can make one do so.

**Fix.** To B's last run and to C, this looks exactly like an honest restart, and they never hear from A. So only time can tell the two apart, and a farewell now lapses after 2 minutes.
B logs its witnesses before it gives them the farewell. A run that finds that record at its log's end joins only when one of them has answered, or 135 s after its start.
A witness counts from the first message of the stop, whose answer B has seen, so a delayed message cannot prolong it. The record has a new format, and is written from cluster version 5.

**Cost.** With a member down, a clean restart that takes over 2 minutes waits for that member or a vouch. A vouch or a removal that passes over all witnesses takes effect up to 135 s late.
The rule assumes that clocks' speeds differ by less than an eighth. Removing farewells would assume nothing, and would have people vouch at every such restart.

**Tests.** `TestLapseScripts`, with the mutants `FAREWELL_NEVER_LAPSES` and `VOUCH_PASSES_FAREWELL`, which are also in [the model](../model/farewell.pml).

**Not covered.** Below version 5 the farewell lapses, and nothing waits for that. Nor does a run on another disk than that of the stop, which has no such record.
In both cases the join, the commits and the rollback would all have to follow within 2 minutes of the stop.
