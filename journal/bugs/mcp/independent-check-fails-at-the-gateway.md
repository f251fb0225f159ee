# `make independent-check` failed at the MCP gateway

Status: fixed. See [one spare for each call](../../mcp-one-spare-for-each-call.md).

**Found by** a run with one cluster of adapters, which CI left out. Three of 55 checks broke. The check that nothing acts after an acknowledgement held.
The first guess, from the printed samples alone, was that the checker was out of date in all three. That was wrong for one.

| check | times in one run | what the samples showed | whose fault |
|---|--:|---|---|
| 17, a committed effect happened | 5 | `not_processed` rows of rebound carriers, for calls that never reached the server | The product's. A sibling's failed call had cost them their process |
| 4, each row is a key that was sent | 50 | `unknown` rows of `helper processes` | The checker's. The guide says that a killed gateway leaves them |
| 21, a good call is never blamed | 1 | A person's settlement of a `helper processes` permit was refused | The checker's. That [must follow its call's](mcp-hold-settled-before-its-call.md), and its person sent both at once |

**Check 17** is unchanged, and holds since the fix.

**Check 4** now accepts such a row only if it is `unknown`, is at the stdio server, and was written after the kill of a gateway that its carrier had called before.
The fix also made those rows rare, since only a start still leaves one: 1 in the first run afterwards.

**Check 21.** The person settles calls first, and holds afterwards. A call may still be open, such as a task, or one under another root.
So the person lists the server's permits before each hold, and again after a refusal. The refusal is accepted only if a list had a call of that carrier, or if its agent had a call under way in between.
`test/independent/holds_test.go` plants eleven wrong rows and refusals, and each is found.

**In CI** one cluster with adapters now runs with six stories. It takes about three minutes.
With `-duration 30s`, the rarest result that it requires came 29, 9 and 3 times as the machine grew more crowded, and 3 is the least allowed. So CI gives it 120 s.
The first try had ten stories and the race detector, on a machine with 100 to 150 runnable threads on 32 cores. Its nodes fell behind for good, and check 27 broke 440 times, for calls that never finished.
The agents do not wait for answers, so that run measured overload. It was not traced further, and CI runs the race detector only on the cluster without adapters.

A later run, on a machine that was more crowded still, broke check 27 too, and that looked like overload again. It was not. One shard had no leader for five minutes.
Its leader's store had been damaged as all three members lost power, and the other two lacked an entry that the leader had. [A group now waits for a person](../../../docs/faults.md) then, and the checker had no such person.
Now, if a member has waited 10 s for the damaged one and `status` names that, the checker empties its data directory as the advice says. Every confirmed effect is still required afterwards.
Corrupting the leader's store 28 times did not bring the stall back. Pausing its peers for 100 ms before each kill did, and the checker then ended it.

## The second reading

**Check 27's operator was too willing.** It emptied the disk whenever a peer waited and `status` named the node. That is also how a stall looks in which a peer has every entry, and which the group must end by itself.
A program was changed to never take a peer's log as cover, and every fault was made a corruption with one or two peers restarted.

| program | operator | disks emptied | violations |
|---|---|--:|--:|
| changed | the first | 8 | 0, in 27 faults |
| changed | the present one | 0 | 318, of check 27 |
| right, with the peers paused before each kill | the present one | 2 | 0, in 53 faults |

Nothing outside a node showed how far a log reaches, so `status --json` now has `last`, `lost` and `lostUnknown` for each replica.
The operator acts only if, in one group, no peer has reached `lost` or the loss has no known end, and a restarted peer waits for that node alone. The simulator's operator compares the same positions.
It also attends to every tier after all nodes have lost power. Before, damage that another tier found only then would have failed the check.
Emptying a disk cannot hide a loss, since the judge requires every confirmed effect afterwards.

**Check 4** compared a row's time with that of a kill. The row's is a node's clock, which one of the faults sets back by up to an hour, so a right row could have been flagged.
A row that is older than every call of its carrier was then judged without its time, even in a run that had set no clock back. It is now moved forward only by the run's largest step back. The check does not limit the number of such rows; `TestARestartMakesUpNoHelper` does.

**Check 21** stands. It accepts one refusal, of a hold only, and only on evidence of an open call.

**CI's run with adapters** passed at a load of 80 to 200 on 32 cores, with 265 faults. The rarest required result that depends on chance came 17 times, and 3 are needed.
