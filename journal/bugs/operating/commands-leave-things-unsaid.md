# Four commands left something out

Status: fixed.

**Found by** a tester of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| `revoke ROOT` exited 0 while the revoke of that root's earlier epoch was pending | An id means the newest epoch, and a root can be reauthorized before its revoke is final | `revoke`, `suspend` and `revocation` name that epoch and exit 3. They do so too if they cannot find out | `TestARootsEarlierEpochIsNamedWhileItIsPending` |
| `bundle --from DIR` failed after a restore | The directory names the cluster, and a restore gives a new id | `bundle` also takes the clusters that the trust file has as earlier ones. Each such epoch's certificate must be from that cluster, or name it as lost, since a forgotten id can be used again | `TestABundleTakesARevokesDirectoryAfterARestore` |
| `service grow` waited in silence while the store was down | It printed only the partitions' names | It prints the cluster's problems every 10 seconds | `TestAGrowthThatWaitsSaysWhy` |
| `archive set` without `--after` went back to one hour | The flag's zero replaced the setting | The setting stays | `TestArchiveSetKeepsHowLongRootsStay` |

**Cost.** Naming a reauthorized root by its id lists its shard's pending revokes once, after the cut. A bundle from before a restore fetches each certificate twice.
