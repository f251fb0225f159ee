# The cluster replaces a silent node by itself

## The problem

Beside an empty spare, nothing was copied after a machine was lost, and no code would have. Each of its groups then ran on two members until a person came, and the next crash stopped them.

## The design

Repair only changes the map, as `node move` does. [A pass](a-pass-from-the-leader.md) lets the new member join while the old one is silent, so a wrong guess about a node costs copying and nothing else.
`core/repair` chooses the moves from what the nodes say of themselves, and the simulator runs the same code.

| question | choice | instead of |
|---|---|---|
| Who decides | The node that leads the control group, which already asked every node every 2 s | Each group's leader. It knows its members best, but not the other nodes' load, and many would pick one spare at once |
| Where silence is counted | In the memory of each member of the control group | Only the leader's, as at first. In the first test on real processes the spare took over the control group's lead, and would have waited all over again for the other groups. Or the log, which would take an entry for each flap |
| How long | 3 minutes | 5, which misses the aim of copying within five minutes; or 1, which copies whole disks for most reboots |
| Who gets a share | A node that was added or repaired around, until an operator moves a replica off it | Every node. That would refill a node which an operator is emptying, and would shuffle a cluster just after its upgrade |
| What a share counts | Logs | Bytes or calls, which change all the time, so that moves might never end |
| How many at once | Two for each node that receives | A bound for the cluster, which two moves that are stuck would use up |

**Spreading broke the manual's own steps.** After `node add`, the new node could take a third node's place in a group, and `node replace OLD NEW` was then refused, since NEW was a member already.
The command now gives OLD's replica of such a group to that third node.

## What was seen

With `--after 1s` and little data, on a crowded machine, a group had its new voter 0.6 s after the map changed, of which 0.3 s is the wait before a pass is asked for. Live latency while a large store is copied was not measured.

`workloads/small/machine-lost.json` kills one host of four under 1,000 effects a second. In one run on a crowded machine, its replicas had all moved 9.9 s after repair was due, and none of 55,504 effects failed.
The p99 of single seconds was 24 to 112 ms meanwhile, and 29 to 106 before the fault.

Of 4,000 simulated runs in which repair waits only 0.1 to 1 s, one did not recover. A damaged voter had lost an entry that only a learner had, and all the others had restarted.
That is the stall which [a damaged log](one-rule-for-a-damaged-log.md) must not end by itself, since a learner cannot lead. The simulated operator had counted the learner's copy as a reason to wait, and no longer does.

A second reading tried these on real processes, and found nothing: a newcomer that is killed as its first replica arrives, `replace --dead` after a repair, a cluster with one node of 0.5.0,
and five replicas with two down, of which a third is killed and then put back from a copy. It did find that [a replaced node can return to empty disks](bugs/replication/replaced-node-returns-to-empty-disks.md), which standbys now make safe.

## Limits

- Between the new member's promotion and the old one's removal, about 50 ms, the group has four voters, one of them silent. A crash in that time stops it until the crashed node or the silent one is back.
- Shares of leaders count the first member of each group, whatever the leader zones say.
- A node that answers, but whose disk has stalled, is not replaced.
- A lost node stays in the map, so whatever waits for every node waits for `node remove`.

## Draining a node before it is cut off

`set-address` and `node remove` left permits open in two ways: a call began just after the check, or the node was only paused.

| option | verdict |
|---|---|
| Peers go on using the old address until the node restarts | Not built. It does nothing for a removal, and the node would go on leading where no client finds it |
| A mark in the map | Not built. A command that dies half way leaves the mark, so it needs an expiry in the control group too |
| **The probe that counts the calls also stops new ones, for 25 s** | Chosen. That outlasts the change and the node's lease, and it ends by itself |

A silent node gets no probe. The command waits out its lease, after which it begins no call, and then asks the partitions. A permit does not name its node, so any silent proxy's permit refuses the change, and `--stopped` overrides that.
A partition that does not answer is passed over, or the nodes of a service that is wholly down could never be given new addresses.
