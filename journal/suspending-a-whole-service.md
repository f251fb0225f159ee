# Suspending a whole service

**The problem.** Stopping everything took a list of every root, an entry for each, and missed the roots that were created meanwhile.
The only switch for a service was an `--allow` list that matches nothing. It covers no atomic service, and waits for no open call.

**The decision.** The control group orders suspensions and resumptions, and writes the result into the map as a *step*: a number, and which services are suspended.
A partition's leader puts each later step that it hears of into its log, and refuses effects from the moment that it knows of a suspension.
The API sends the step straight to the partitions, and each answers once it has applied it and has no permit open. That is two commits, whatever the number of roots.

| option | why not |
|---|---|
| Shards copy the step into their feeds, as they do for a root | A third commit, and an item from every shard for every partition. A shard without a leader would be in the way. The feed's lease would add little: a partition that is cut off from the authority loses its view anyway |
| Only the API tells the partitions | If that node dies halfway, somebody must finish. A partition that is added later would never hear, so `service add` and `service grow` would have to be refused during an incident |
| Only the map tells them | The acknowledgement would wait for each node's poll, and for an idle leader to wake |
| **The API and the map both** | Chosen. The call is fast, and the map finishes what a dead caller began. Any map that has a new partition also has the steps before it, so nothing need be refused |

Only the last was built, so the table has reasons and no numbers.

**What the model showed.** [model/wide.pml](../model/wide.pml) has no violation in 31,865 states, and each of its seven mutants fails.
One of them is a new leader that decides an effect before it has looked at its map, so the leader reads the map as it begins, and not only at its first step.

**Smaller choices.**

- A step's number is at least the wall time in milliseconds. If an operator vouches for old disks of the control group, partitions may know steps that it has forgotten. A plain counter would then be ignored until it had caught up.
  No answer depends on the clock: a partition says whether it is suspended, and a mismatch is `OVERRULED`.
- The control state keeps the digests of the last 1,024 changes, so that a late retry undoes nothing. The pins of roots' request ids live on shards, which this path should not need.
- A leader reports `SUSPENDED` only after a quorum has confirmed it, as for a root. So a deposed leader cannot refuse after a resume has succeeded.
- Spawns and new roots go on. They have no effect outside, and refusing them would put the shards on this path.

## Calls without an open permit

The first design counted abandoned permits in the partition's record, from version 6 on. It was wrong in both directions.
It said that nothing could commit on the data of an earlier release and after a restore, where the count was 0. And one abandoned permit forced every later suspension of its service for good.
A root gets past that with a new epoch, but a service has no epochs.

| how to find the calls | result |
|---|---|
| A counter from version 6 on | The false success above. The guess behind it was that older abandonments are only in the archive's rows |
| Read the rows | A pass over the whole ledger and the archive |
| Force every service that is older than version 6 | True, but every upgraded cluster would need a person's word for nothing |
| **The partition's audit log** | Chosen. Every release has written `abandon` there in the same entry. It has an index by action, never leaves the nodes, and is restored. So a start reads only those events, and no new state is stored |

Counting the permits that a restore abandons would not be enough: the archive lacks those of the lost cluster's last moments, and has none below version 5.
So every restored partition of an external service is in doubt, which the map alone tells. That also covers a restore by an earlier release.

| the way out | why not |
|---|---|
| Let `permit amend` take an abandoned row | It needs the outcome, and a permit is abandoned because nobody knows that. The row may be in the archive or from a lost cluster, where nothing can be amended |
| Forget an abandonment after some time | The promise would rest on a time that nobody has declared |
| One word for a whole service | A late retry would cover a permit that was abandoned meanwhile |
| **A person's word for each attempt, and one for a lost cluster's calls** | Chosen. It is one more event in the same audit log, and repeating it changes nothing |

`test/upgrade` holds this against the data of all five releases, and against restores of the last one's archive.

## Runs

The goal is 50 ms with 40,000 live roots under the real fleet's load, besides open permits. `rootfence drill workloads/real-fleet-suspensions.json` measures it.
These runs had eight shared cores of a machine with a load average of 160 to 400. They were all late, so they prove nothing about speed.

| run | result |
|---|---|
| `small/real-fleet-suspensions`, once | No violation. Its six suspensions took 14 to 54 ms, and a revoke's acknowledgement 14 ms at the median |
| The first 24 faults of `small/fifty-faults`, with 60 suspensions of 0.4 s | No violation, and every suspension and resume succeeded. The verdict was a failure, for lateness. 3% of the effects used up their attempts on `SUSPENDED` |
| 40,000 small roots at 3,000 effects a second, twice | No result. Both were stopped at a time limit, the second during its audit |
