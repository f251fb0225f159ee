# A clean stop leaves a farewell with its peers

## The problem

[Every start is suspect](restart-rule.md). So with one node down, a kernel update on a second stopped its groups until a person vouched.

## Options

| option | why not |
|---|---|
| A "stopped cleanly" mark on the disk | A snapshot of the stopped machine has the mark, and can be put back a week later |
| A nonce on the disk, and the same at the peers | Safe against that, and my first plan. But the mark can outlive the log's last batch or the stores, so the log's end has to be compared anyway |
| **The peers alone keep the run, its term and its last entry** | Chosen. The run's id is the nonce. Any disk with that term and last entry is as good to Raft as the one that stopped, so nothing is written, and no format changes |

A farewell is a trailing field of a poll, which the last release passes over. An old peer never gives one back, so an upgrade needs no version for it.

## The rules

Each has a mutant in [the model](../model/farewell.pml). All but the late frame, which the runs already drop, also have a script and a mutant in the simulator.

| without | what goes wrong |
|---|---|
| giving it to the next run only | That run acknowledges more, is rolled back to the stop, and starts again |
| needing every witness | Two runs each use some of them |
| comparing the disk | An older disk follows the clean stop |
| stopping Raft first | The process acknowledges more after its farewell |
| refusing under the floor | The floor is in memory. A replica that had come back on an old disk would lose it |
| refusing after a change of members | A run can then join without asking a witness that has moved out. The witnesses and the replica are a majority, so one of them has seen the change |

The last two were not in the first design.

If every member is up, no farewell is left, and a stop costs one round trip. Otherwise it waits 300 ms for the silent member, unless that one has announced its own stop.

## What it does not cover

- A witness that restarts forgets the farewell, so two of three nodes that reboot together still need the third, or a vouch.
- An operator can make a run join without a witness, by a vouch or by removing that node as dead. If the witness is only cut off, it keeps the farewell.
  So such a vouch [is now refused](bugs/replication/farewell-outlives-a-vouch.md) unless the witness has stopped.
