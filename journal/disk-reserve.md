# The disk's reserve covers revoking all that is live

**Problem.** A node refused new work under 512 MiB free, whatever it held. When 40,000 roots of 300 carriers were revoked with 505 MiB free,
the authority died of a full disk after 19,000.

| option | why not |
|---|---|
| A larger constant, or a share of the disk | Any constant is too small for some fleet, and wastes a small disk |
| Stop storing evidence when the disk is nearly full | No node would stop, but the revokes would stay pending |
| **Each root sets its room aside as it grows** | chosen |

Only the last was built. A root's share follows from its record and its manifest, as if each carrier acted at all of its services, and is given
back with its evidence. A shard keeps the total, and adds it up once for a store that has none. A node adds its replicas' totals to the 512 MiB.

A partition gets fences for roots that it has never heard of, so it cannot count for itself. Each renewal's answer has the shard's figure, and the leader
commits it when it has moved by 256 KiB, for the followers' sake. The renewal also says whether the partition is low on disk. If so, the shard
refuses new roots for that service, whose fences would otherwise go on arriving without limit.

**Figures.** `experiments/lowdisk` gives each node a tmpfs, and creates 40,000 roots of 300 carriers that may each call 12 services. It waits
for checkpoints, shrinks each disk to 1 MiB under the node's mark, and revokes all by one label. It samples the free space every 20 ms, and then
fetches every certificate. These are single runs on one shared 32-core machine. Its load average was 40 to 400, so the times say little.
**In each, all 40,000 were certified and no node stopped.**

| nodes | leaves | effects | reserve | most used of it | kept | revoke |
|---|---|--:|--:|--:|--:|--:|
| 3, with every group | first format | 12 million | 3,313 MiB | 901 MiB | 201 MiB | 21 s |
| 3, with every group | second format | 144 million | 3,323 MiB | 399 MiB | 200 MiB | 40 s |
| 3 of the authority, | second format | 12 million | 3,251 MiB | 224 MiB | 157 MiB | 24 s |
| and 36 sinks | | | 517 MiB | 11 MiB | about 5 MiB | |

The first run alone would have overrun the old reserve. With the second format the authority's reserve is seven to twelve times what these roots
used: they have only committed effects, and the store compresses them. My first guess for a fence, 128 bytes and twice the id, was too small: it reserved
5 MiB where up to 11 were used, and the 512 MiB made up for it. It is now 384 bytes and twice the id, which was not run again.

[The results of open permits](bugs/replication/results-overrun-the-reserve.md) were added later. **Not counted**, and left to the 512 MiB: the lists of carriers with open, unknown or abandoned
permits in the evidence. A rebind is not refused on a low disk, and adds to the reserve.
