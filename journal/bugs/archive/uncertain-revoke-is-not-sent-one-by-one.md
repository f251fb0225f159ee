# A shard that is down sometimes still keeps the revoke command from sending the other shards' roots

Status: open.

**Found by** a tester of the revoke command. The cluster waited for the archive, and one shard was down. `rootfence revoke A B --epoch 1` named a root of a sound shard and one of the down shard. In a few runs of a hundred it ended with `OUTCOME_UNKNOWN` and "run the command again once the wait has ended", nothing was kept, and A paid when the store returned. [The archive's page](../../../docs/archive.md#rolled-back-disks) promises that with `--epoch` a shard that is down does not keep the other shards' roots from being sent.

**Cause.** `revokeUnseen` first sends all the roots in one call, and sends them one by one only if that call's error is temporary. If the call's 10 s end while an attempt is under way, or any attempt was uncertain, the client reports `OUTCOME_UNKNOWN` although the down shard has failed the call. The case `why.Uncertain()` comes first, and takes that for a kept revoke. Exact epochs can be sent again safely, so an uncertain answer could lead to `sendOneByOne` too.

0.6.0 keeps no revoke during that wait, so it is no worse than that release.

**Not tried.** A revoke that is kept also ends as `OUTCOME_UNKNOWN`, so that change would make every such command run for its whole `--wait`.

**Test.** [The case](../../../test/cases/disks/uncertain-revoke-is-not-sent-one-by-one.py).
