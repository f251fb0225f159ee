# Beside a shard that is down, the revoke command sends only 64 roots of a shard in each 10 s of its wait

Status: open.

**Found by** a tester of the revoke command. The cluster waited for the archive, and one shard was down. `rootfence revoke ... --epoch 1 --wait=5s` named 80 roots of a sound shard and one of the down shard. Only 64 revokes were kept, and the other 16 roots paid when the store returned. With 150 roots, 86 stayed live. The command says that some roots may still be live, but [the archive's page](../../../docs/archive.md#rolled-back-disks) promises that with `--epoch` a shard that is down does not keep the other shards' roots from being sent.

**Cause.** `SendEach` makes 64 calls at a time for each shard. A kept revoke is answered with `OUTCOME_UNKNOWN`, which the client repeats for the whole `CallTimeout` of 10 s, so each call holds its place that long. `sendOneByOne` stops after `--wait`, or 10 s if that is longer. By reading, the default of a minute reaches 384 roots of a shard, and another run begins with the same roots again. One attempt for each root in a round would reach them all.

0.6.0 keeps no revoke during that wait, so it is no worse than that release.

**Test.** [The case](../../../test/cases/disks/revoke-one-by-one-stops-at-64-roots.py).
