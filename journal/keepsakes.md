# A killed process finds a keepsake in its machine's memory

## The problem

With one of three members down, a second that the kernel killed for its memory stopped the group until a person vouched. [No rule over disks and messages can help](bugs/replication/second-crash-waits-for-a-person.md), since a copy that was put back looks the same.
The evidence has to be somewhere that a copy of the directory does not reach.

## Options

| option | verdict |
|---|---|
| The boot's id in the data directory | A copy from the same boot has it too |
| The inode and change time of the log's files | A snapshot of the volume keeps both |
| A copy of `last-batch` in memory | The first plan. A batch's number does not name a history: an old disk that runs on counts up to the same numbers. And it does not say whether the run had caught up |
| Trust an undamaged disk after 30 s | That is an automatic vouch, and can forget a revoke |
| **Each replica's run, term and last entry, on a tmpfs** | Chosen |

Memory alone is not enough. A volume can move to another machine and back, and the first machine's memory then matches an old copy. So the peers that make a majority with the replica must each say that the keepsake's run was the last that they met.
Their answer has the form of a [farewell](farewell.md) with no witnesses, which release 0.5.0 passes over. [The model](../model/keepsake.pml) has seven mutants, and 1.3 million states.

A copy that has all which the killed run promised does pass, such as one taken after the kill. It has forgotten nothing.

## Cost

One more `pwrite`, to memory, for each sync of the node's log. It comes before the acknowledgements, or a copy could lack the last of them.
For 20 logs, `BenchmarkKeep` took 1.43, 1.36 and 1.48 µs, on 8 cores of a shared machine.

## Limits

- A start uses the keepsake up. A process that is killed again before it has rejoined waits as before, and so do two that are killed together, since neither remembers the other's run.
- A vouch lets a run join without meeting anybody. If that run is on another machine, and its only peer never meets it, the first machine's keepsake stays good for a copy from the moment of the kill. A vouch [now needs the silent peer to have stopped](bugs/replication/stale-keepsake-lets-old-disk-join.md).
- The unit's `RemoveIPC` empties `/dev/shm` when the process ends, so the unit names a `RuntimeDirectory`. That was not run under systemd.

## The borrowed form weakened the farewell

A witness that has seen the members change must not give a farewell back. It now answered with the run that it last met, and the farewell's rule compared only runs.
Among five, a backup of a clean stop could so join after a move, and elect a leader that lacked a confirmed entry (`TestAWitnessThatHasSeenAMoveLetsNoBackupJoin`).
Each model has only its own kind of answer, and the simulator's script has one witness, so reading found it. Both rules now compare the members too, and a group below version 6 gets no such answer.

Reading found no harm in a snapshot that the keepsake does not name yet, since a majority committed its entries without this replica.
