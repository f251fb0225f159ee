# A revoke of exact epochs does not read its request id

**Found by** [the independent check](independent-check.md), which expected `KEY_REUSED` when a used id came with other epochs. The call revokes the epochs that it names.

**It stays so.** No check was built, for these reasons.

| way to check | why not |
|---|---|
| Pin the id at its own shard, before the cut | That shard may be down while the epochs' shard is up. The revoke would fail, and its agents go on |
| The same, but cut anyway after a short wait | The promise would still not hold, and whether a revoke is refused would depend on timing |
| Keep the id with the epochs | Two calls whose epochs are at different shards would never meet |

Any check would also refuse the revokes of a program that sends one id, such as an incident's, with each of several lists. That works today.
A request id exists to keep a retry from reaching newer epochs, which a call that names its epochs cannot do. The API's page says that such a call does not read it.

Two revokes by one key, with one reason and within an hour, are one incident. That is its definition, since a command that is run again must join the first run's.
