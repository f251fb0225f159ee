# A restore uses only a restore point

## Problem

A [restore](restore.md) took each group's newest batch, the newest map and the newest list of keys. Those were uploaded apart, and the last two were not signed.
Trials on running clusters found ten ways for that to fail, and `status` said healthy in each:

- After `service add`, no uploaded list had the new service's key, so its batches were called damaged.
- A batch was sealed at 8 MiB inside an entry, and a restore had 13,560 cents debited and 13,378 credited.
- A shard that was ahead of a partition gave a `quiescent` certificate of 21 effects, and an export of one row.
- A shard that was ahead of the map had a root without a partition, and `Reauthorize` panicked in `Apply`.

The rest were holes that nothing refilled, rows from before the archive, a claim that came before the check, and unsigned keys and declarations.
The simulator had missed them because it chose the batches itself, with the true map and keys, at one moment of each run.

## Who writes the point

| option | what is wrong with it |
|---|---|
| A loop in the node, beside the groups | The simulator does not run that layer, and that is how the faults got in. |
| The first shard's leader | No point is written while that one shard is down. |
| A barrier entry in every log | One group that is down stops all, and no restore needs a true snapshot, since every root ends in it. |
| **The control group's leader, by asking in order** | Nothing is written without the control group, but the map needs that anyway. |

A point needs only two inequalities: the partitions are no older than the shards, and the map is no older than either. Asking in that order gives both.
A partition that is ahead has rows of roots that the restore does not know. They stay in its state, as they did in the lost cluster.

Groups used to seal by their own timers. Taking whatever each had uploaded would have needed a proof that it was late enough, so a group seals when it is asked.
That adds up to one batch for each group every 3 s. A point is one more object, of 3.5 kB in the small soak test. Older points could be deleted, and are kept, since
a backup that takes hours needs one from before it began. Their folder sorts first, so a copy in the order of the names has the parts of its newest point.

## Keys

`service add` gives a key only to the new nodes, and restarts no other. Signing each list of keys by the one before would have needed every authority node to get that list.
So a partition sends its public keys with its position, over the mutual TLS that already speaks for its service, and the point's signature vouches for them.
Only the authority's own keys need a chain. The operator's `rotate` signs it, since nodes could not if the store were down until the old key was destroyed.

A trust file lists retired keys like any other. So a leaked key of the authority can sign a point, as it can a certificate, until it is taken out of the file that `--trust` names.
Refusing every key that has a successor would refuse the true points between `rotate add` and `use`. Taking it out does not protect a point's earlier batches,
which only their signatures cover, nor a running cluster, which learns keys from its last point. That needs a chain of digests and a mark for retired keys, and is not built. It takes the key and the right to write to the store.

A cluster that an old node holds at version 3 writes no points, so its new authority nodes upload the map and the keys as version 3 did. Without that, a restore lacked a service that was added meanwhile.

What a new generation begins from is in its `keys.json`. It was in the archive, unsigned, where it could change between one replica's bootstrap and the next.

## One cure for three holes

Rows from before the archive, a batch that the store has lost, and an upgraded stream with an unknown past all leave a group with history that the archive lacks.
A *full* sweep copies the group's live rows and certificates to packs, and relies on nothing older. Keeping uploaded batches on the nodes, to send them again, would have cured only a short loss.

A leader looks for the batch before each one that it uploads, lists its batches every 4 s, and reads one whole. It sweeps only after two looks that agree.
It remembers up to 4,096 packs in memory, [also of earlier leaders](bugs/archive/lost-pack-after-restart.md), so an older pack that is lost alone is found only by `archive check` or a restore.

A pack of a root that has left the nodes cannot be made again. A moved archive used to lose those that were written after the copy, so a starting node now fetches them from the old place.

## Saying what is missing

Counting an export against its certificate would need every row read before the certificate could say anything. The new map instead names the partitions that were behind.
Only for those does a restore keep a mark for each root that had drained, and only then does a reply ask the partition.

A root that was live may always lack its last seconds. Its export says so, and exits 3. It first exited 0, so that exports after a restore could succeed, but a script then took a ledger without confirmed rows for a whole one.

## What went wrong on the way

- A new leader uploaded its predecessor's last batches again, as it always had. After a rotation it signed them with a key that an earlier point lacked, and so broke that point.
  Three of the first seeds with rotations found it. Leaving a sound batch alone was not enough: two more seeds broke it, since a bad read can make one look damaged.
  A group now names only batches that its log knows to be uploaded, which costs one small entry for each point.
- A sweep begins at a checkpoint, which an idle group makes every 30 s. A mended archive would have waited that long, and a sweep by the count of batches began too early to shorten anything. A sweep now asks for its checkpoint.
- A restore used to fall back to the generation before when the newest had written nothing. Then the second of two restores always succeeds, whatever the conditional write says. That needs `--older-point` now.
- An export read a lost root's batches without checking their signatures.

## Tests that changed, read by someone who did not change them

| test | verdict |
|---|---|
| The simulator skipped a restore that lists an older batch as missing | Weaker. It now judges that restore too, and excuses only an `UNAVAILABLE` export from that partition. Such a list from a store that has lost nothing is a violation |
| A write beside an unmounted archive expects `errUnclaimed` | Stricter. Both writes must still fail, and must not pass for a loss |
| The S3 store that hangs vouches after its restart | The rule had changed, but nothing was asserted in the old claim's place. An effect must now be refused before the vouch, and each node then restarts alone without one |
| The upgrade test asks again on `OUTCOME_UNKNOWN`, or `proceed` false | As strict: the last answer is compared field by field, and a state that lasts still fails. A replayed permit has `proceed` false while its leader lacks a view, as P2 demands. That and a change of leader are the likely causes, from reading the code: a run on two busy cores met neither |
| The rolling lifecycle test was replaced | Weaker: no test was left in which a cluster that is held back refuses a new rule. One does again, with a declaration of version 4 |

A node of version 2 is not refused at the handshake. It offers the same protocol name as version 3, which must be let in. It exits once it sees version 3, and the manual says to stop all such nodes first.
