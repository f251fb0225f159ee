# Suspending, expiring and blocking

A revoke stopped an agent only by hand and for good. An operator who was unsure had to choose between killing a run and letting it go on.
A run whose owner had died kept its authority. And a root created a moment after a revoke by labels escaped it.

## Who waits for a suspension

A revoke's acknowledgement is a state machine in the shard's leader, with eleven states, because a certificate depends on it and it must outlast
the caller. A suspension could have been more states in that machine. We did not build that. A suspension has no certificate, and what its caller needs is a fact
about each partition's log: it has applied this step, and has no permit open. Any leader of the partition can tell that, even a deposed one.
So the API asks the partitions, and the shard stores nothing more.

| call, on a root that reaches two services | median | 99th percentile |
|---|--:|--:|
| `Revoke` | 4.05 ms | 19.1 ms |
| `Suspend` | 4.13 ms | 17.0 ms |

That is 300 of each, in turn, on one machine with a load average over 100, so only the comparison counts
(`go test ./test/promises -run XXX -bench SuspendBesideRevoke -benchtime 300x`).

The price is that `GetRoot` can say only that a root is suspended, and not whether that has taken hold. Asking `Suspend` again tells.

At a partition the step is a field of the record that would hold the fence. A root without a record takes the same path as before. The leader's drafts
needed no new rule: a suspension is handed to the code that holds them back for a fence.

A fence also evicts: proxies drop the root's uploads, and the MCP gateway cancels its tasks. A suspension does neither, since it must be possible to go on.
So it can stay pending for as long as a task runs.

## What the first version got wrong

- **A late copy of `Suspend` suspended again.** We had reasoned that this errs on the safe side. The independent check repeated a request after its resume, and found
  the root suspended in 18 of 18 tries. Worse, such a copy took the place of a newer suspension, whose number then resumed nothing.
  An epoch now remembers its last 256 request ids.
- **A suspended parent could fetch a spared child's token**, by spawning its name again. A revoked parent cannot, and a suspended one now cannot either.
  For a rebound parent that takes asking its other roots' shards whether those are suspended.
- **The command line hid an operator's reason.** The shard records a revoke of a root that has finished, but the command never sent one, since it skips final epochs.

A second suspension of a suspended root takes a new number. With one number for both, the first operator's late `Resume` would end the second's.
`SAME_NUMBER` in [the model](../model/suspend.pml) shows it.

## Whose clock expires a root

| clock | fault |
|---|---|
| a timer in the leader, which starts again after a failover | a shard that changes leader more often than the time to live never expires the root |
| the leader's wall clock, with two seconds of grace after an election | one node whose clock is an hour ahead revokes every such root as soon as it leads. That cannot be undone |
| the shard's own clock, kept in its log | each failover makes expiry late by up to a second, and the shard writes an entry a second while any root can expire |

We wrote the second, and replaced it with the third. It needs no grace, since time without a leader does not pass. Lateness costs little, because no sink
accepts anything once the authority has been silent for a lease. The mutants `expiry-by-wall-clock` and `clock-not-logged` are the two losers, and the simulator catches both.

The plan was for an expiry to name the renewal that it had seen. It turned out simpler to name only a time, and let `Apply` find what is due.
A renewal that is earlier in the log has then moved the deadline.

## Blocks

Each shard must check a block in `Apply`, so each has a copy. Had every shard remembered request ids by itself, a call that reached only some shards and was
retried after an `Unblock` would have blocked the rest. So one shard owns a set of labels and numbers its changes, and the others keep the highest number.

A block that matches no root still pins its empty set. Otherwise its retry, after the `Unblock`, would revoke the roots created since.

## One suspension for each key

At first a new suspension replaced the one that stood. So a team that paused and resumed its own roots also lifted security's suspension, and nobody was told.
Refusing the second suspension would have let the first key's resume undo the second key's wish instead. Since version 4 each key has its own.
The partitions know nothing of this: they hear of each new step, and of an end only when the last has ended. Request ids are now kept apart by key too,
or two keys that chose the same id would have shared one suspension. Another key's ends only by its number or its key's name.

A repeated `Resume` waited for every partition that the manifest reached, also for one that joined after the resume and was never told of it.
Taking "no step" at a partition for an answer would have passed one that has yet to apply the suspension. The shard knows better: it now names only the partitions
whose feeds still hold a step of the root.
