# A revoke is one state machine

**Problem.** A revoke had six booleans and a step, and the shard's leader three modes: storm, mass and slow. Nobody could say which combinations occurred.
One of them starved: with more than 256 revokes waiting, each partition was asked for 64 leaves every 250 ms, which is less than a sweep of 400 roots a second needs.

| option | verdict |
|---|---|
| Two variables: what may be said, and what is on its way into the log | Closest to the old code. It lets an acknowledgement and the evidence be under way together, and so keeps most of the combinations. Not built |
| **One state, with at most one command under way for each revoke** | Built. `revokestate.go` has eleven states and a table of their successors, and a change that is not in the table panics |

The price is that evidence waits for an acknowledgement that is still being committed. That is rare, since an early acknowledgement is now written to the log only if
its evidence has not come within 500 ms. Before, it was written at once.

What became of the modes:

- **Slow** is the state `draining`, which a timer leads to.
- **Mass** is now one comparison, with [a bound on time](mass-revoke.md). Evidence waits in a window of 512 KiB, in order, so it cannot hold up a cut and cannot starve.
- **Storm** only ever let rebinds share entries. It stays in the batcher, which no revoke consults.

The leader's 99 methods became seven jobs that share the machine, the timers and the batcher.

## A mutant that had been made easier

`unconfirmed-read` once let a deposed leader serve a live root. It survived, and was swapped for one that serves a pending root. It survived because no script
had a shard with more than one replica. A leader that is merely cut off does not do either, since it steps down before its successor is elected. It must be *paused*:
on waking it leads for another 400 ms. Three scripts now do that, and catch the strong mutant, and one that serves a certificate without its amendment.
