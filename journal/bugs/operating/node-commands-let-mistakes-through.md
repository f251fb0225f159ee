# Commands for nodes let mistakes through

Status: fixed.

Testers of the operator's tools found these. None lost data.

| what happened | cause | fix | test |
|---|---|---|---|
| `service add` and `node add` took another node's port, so a node could not start | The map compares URL with URL and peer address with peer address, and has no other ports | They compare all the ports in the plan | `TestANewNodeGetsNoPortThatAnotherHasForSomethingElse` |
| `set-address` of a second running sink stopped its partitions | Only the authority's groups were guarded | A partition that works, and counts on the node, is too. A sink that is stopped can still be given any address | `TestAWrongAddressCannotStopAService` |
| A node kept its zone on another zone's machine | The request had no zone | It takes the zone of a machine that the plan has | `TestANodeThatMovesToAnotherMachineIsInItsZone`, `TestANewAddressMayBeInAnotherZone` |
| `node remove` passed in a move, while no replica of the group answered | Silence was taken for "no voter" | A former member stays until a replica says that it has left. `replace --dead` still removes it | `TestAFormerMemberStaysUntilAReplicaSaysThatItHasLeft` |
| `node add --like` left out the secrets of webhooks and providers | node.json does not name them | They are copied | `TestANewAuthorityNodeHasTheSecretsOfItsModel` |
| With `colocate`, a service and its keys went to a machine whose `runs` left it out | Only the authority was looked for | `init` refuses | `TestColocatingPutsNoServiceOnAMachineThatDoesNotRunIt` |
| A node that died during `service grow` could not be replaced as dead | The new partition had no leader, and waited for that node | A partition that is yet to start is no obstacle, if its other members are there | `TestADeadNodeIsReplacedThoughANewPartitionWaitsForIt` |
| `service grow` took a node past its limit on open files, so that it refused its next start | Only the start knew the limit | Nodes report it. Every command that adds a group or a node refuses to pass it | `TestNoChangeTakesANodePastItsLimitOnOpenFiles` |

For that last check, `node add` now asks the nodes for their status first. A node that does not answer, or runs an earlier release, is not checked.
