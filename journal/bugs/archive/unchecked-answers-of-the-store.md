# Four places took the store's state for granted

Status: fixed.

A tester of the archive found these by reading. None was shown on a running cluster.

## Causes and fixes

| what could happen | now | test |
|---|---|---|
| A large root's rows left the ledger after the store had lost its first pack | The last pack's upload looks for the earlier ones, and the root is packed anew | `TestARootsLastPackNeedsItsEarlierOnes` |
| A rehearsal took a failed listing for an empty place, and copied into another cluster's archive | It fails | `TestARehearsalCopiesNothingToAPlaceThatItCannotList` |
| A replaced cluster that restarted was cleared by the store up to a second before it saw its successor | The listing that would clear it looks for a successor | `TestAReplacedClusterGetsNoListingThatWouldClearIt` |
| `archive set` took a place with a rehearsal's newer generation, which stops the nodes | It refuses | `TestAClaimThatIsLostOrDamagedIsJudgedByTheRestorePoints` |

`archive set` also takes the lock that other commands take on the cluster's directory. That has no test of its own.
