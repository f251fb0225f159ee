# REVOKED and replays are answered without a quorum

## Problem

Revoked agents do not stop asking. A workload may have them retry faster than all live traffic. `REVOKED` is final, so it must
never be said about an effect that happened or will, and the starting design made it a linearizable read for that reason. That
is a round of heartbeats on three nodes for each batch of refusals.

## Options

| option | cost of a refusal | |
|---|---|---|
| Put it through the log | an entry and three syncs | A zombie could fill the disk. |
| A linearizable read | a round trip to a majority | Safe, but zombies load the same links as live traffic, and get no answer without a quorum. |
| **Read applied state, with no barrier** | two map lookups and one probe of the duplicate index | Chosen. |

The barrier adds nothing, because both facts that the answer rests on are permanent. *Ended* never turns false: either the only
root is fenced and no grant came before the fence in the feed, or the home shard has said that no root holds the carrier. And once
a carrier has ended, a key that is absent stays absent, since no later entry can accept it. Applied state is always a prefix of
the one true log, so even a deposed leader that sees both is right. A settled row is permanent too, so replays under a stale view
take the same path.

This rests on the argument and on the simulator, which pauses and deposes leaders. The barrier was not built, so there is no
measured difference.

## The exception

An open permit is not permanent. Handing a holder its permit again from the same path looks harmless, but a deposed leader
could do it after the permit had been settled. That case goes through the log.

At first `IN_PROGRESS` needed no quorum, since it seemed to claim nothing. But P7 says that a replay gets the first answer on any node.
The independent check saw a key get its receipt from a new leader, and then `IN_PROGRESS` from the old one, which had woken from a pause
3 ms earlier. That was once in 16,586 effects and 271 faults. Now `IN_PROGRESS` waits for the same confirmation as `SUSPENDED`, which is one
round for all the refusals of a step. Its cost was not measured. Sending it through the log would let retries fill the disk.
`TestDeposedSinkScripts` fails without the wait.
