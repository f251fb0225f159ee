# Every start is suspect

## The problem

Raft assumes that a member never forgets. Disks are wiped, restored from images and damaged, and a node cannot tell an old copy from
the present one. The spikes reproduced four failures of the library under that: a panic at the first heartbeat, an endless loop of
refused appends, a vote that overwrites a committed entry, and an acknowledgement to a deposed leader.

## Options

| option | why not |
|---|---|
| A new Raft id for each lost disk | safe, but someone must notice the loss. An old copy has the right id and looks healthy |
| A disk id or boot count kept by peers | misses a copy taken since the last boot |
| Only withhold votes until caught up | the first draft. In the spikes' model it failed all six scripted cases, and panicked in 68% of random runs |
| **Poll every member at every start** | chosen. The price is that a second restart waits for a dead member |

The rule is in [replication](../docs/development/replication.md#a-replica-that-starts). I removed each part in turn and ran the scripts of `internal/replica`:

| without | what failed |
|---|---|
| taking the highest term, or going one higher | two entries at one index (`TestAHeartbeatDoesNotCommitAnOldTail`) |
| runs | an entry that only the leader had was confirmed |
| the floor under votes | a member without a committed entry led |
| polling again | no leader, for good (`TestTheBestLogHeardVanishes`) |
| polling all, not a majority | the group never recovered (`TestAForgottenAcknowledgementAmongFive`) |
| polling those whom an answer names | former members committed by themselves |

## What the model had left out

**Unsynced writes.** A poll is answered from memory, since Raft may already have acted on what is not yet synced. Because a start counts
its term as voted in, a vote is never written at all.

**Snapshots.** The model compares the (index, term) that the leader has matched, but the leader may have cut that entry off. It now sends
only the index. The poller has it if it is committed there, or if its own entry there has the leader's term. Otherwise it goes one term higher, which is always safe.

**Random runs.** A run is adopted only when it echoes a nonce made after the last adoption, so a late poll cannot bring an old run back. A report is
given only after the adoption, so no acknowledgement of the old run can be counted after it.

**Learners.** I took every member's log for the floor. The simulator found a group stuck for good: a learner had an entry that the leader sent
and then lost in a blackout, every voter took that as its floor, and a learner cannot lead. Now a replica that is no voter reports only what is
committed. That alone would open a hole, since a promoted learner's acknowledgements can count before it knows of the promotion. So the leader
holds proposals for the one round trip that a change of members takes.

**A wrong vouch** can leave a leader counting on entries that are gone, where the library panics. The replica forces an election instead.

A wiped member costs its group one election. The deposed leader campaigns at once, so that took at most 60 ms of simulated time over 40 seeds.
