# A witness that was vouched past kept a farewell, and let an old disk join

Status: fixed in part.

**Found by** reading: [the farewell's entry](../../farewell.md) named it as not covered. A script of the simulator then showed it.
With A down, B stops cleanly and leaves its farewell with C. C is cut off, A returns, and an operator vouches for B, truthfully. A and B commit.
B is put back on the disk of its stop, and reaches only C, which gives it the farewell. B and C then overwrite what A and B had committed.

**Cause.** A farewell is safe only if no run joins without asking a witness, and a vouch can make one do so.

**Fix.** B logs its witnesses before it gives them the farewell. While they are all silent, a vouch is refused unless the operator says with `--stopped` that one of them has stopped,
which ends its memory of the farewell. The record has a new format, and is written from cluster version 5.

**Cost.** In that one state, `node vouch` needs a flag, and the operator must look at the silent machine.

**Tests.** "an operator vouches while the witness is cut off" in `TestFarewellScripts`, and `TestAVouchPassesTheWitnessOfACleanStopOnlyIfThatHasStopped`.
The mutant `VOUCH_PASSES_FAREWELL` is the old code, and is in [the model](../../../model/farewell.pml) too.

## The first fix was undone

I first let a farewell lapse after 2 minutes, and had such a vouch wait for that. A tester under load found the price at once: with one node down, a reboot of 125 s
kept the authority down, against the promise that a clean stop does not wait. "a reboot takes an hour" now guards that.

No rule gives both without the operator. To C, a long reboot of B looks exactly like being cut off while B is vouched for, and B's backup knows nothing of that run either.
They never hear from A, and with A's and B's machines away there may be no other node to ask. So either the farewell ends by time, or no run joins past a C that still runs.

**Not covered.** A witness that is called stopped, or removed with `--dead`, and still runs. The promises assume that operators tell the truth about that.
Below version 5 nothing is logged, so nothing is refused.
