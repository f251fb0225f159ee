# A revoke that hung because two copies of one cluster met

**Problem.** `TestEachReleaseIsTakenOver/d3020d9e-stopped` failed once. The revoke of `early-again/2` stayed `PENDING` for 60 s, and the nodes' logs
ended with the groups' rise to version 6.

**Wrong guesses.** The rise made it look like a wake-up that a handover had lost. The shard's links, the scheduler, the calls' routes and the runners were read for one,
and over 240 clusters that revoked in a loop across their rise all passed. The rise had nothing to do with it. It comes two seconds after a start, and the revoke was waiting by then:
the logs' indexes at the rise showed that neither partition had the fence, although the shard was holding a request.

**Cause.** With some 40 copies of the test at once, all of them stalled at the same moment. One had drawn the ports from 21376, as the cluster of the first failure had.
Those are the ports that the release ran on when it wrote the fixture.

1. A fixture's map lists the release's ports, and the test gives each node others with `movedPeers`.
2. When a dial of the new address fails, as it does while nodes start, the link [tries the listed one](bugs/operating/moving-back-after-offline-move.md).
3. A release's `stopped` and `killed` fixtures are one cluster at two moments. They have the same keys, and their tests run side by side.

So a node of one copy connected to a node of the other, and each took the other for its peer. One draw in 352 gives a fixture those ports. Which of its frames stopped the fences was not traced.

| the `stopped` fixture | runs | failures |
|---|---|---|
| on the release's ports, beside `killed` | 104 | 6. One was the same revoke, with the same indexes in the partitions' logs. In five, a cluster never became ready |
| on the release's ports, alone | 20 | 0 |

**Fix.** A fixture never runs on its release's ports (`TestAFixtureNeverRunsAtItsReleasesPorts`). A refusal's message is now printed too, which says what a revoke waits for.

**What stays.** An offline move now [gives a copy an id of its own](bugs/operating/copy-acknowledges-originals-revoke.md). A copy whose `movedPeers` were written by hand, as the fixtures' are, can still reach the original.
Dropping the second address would bring back the bug that it fixed, and would not help a copy whose map was never changed.

**The same kind elsewhere.** The known issues' scripts run side by side. They drew ranges of ports at random, and nothing kept a range while its nodes were down.
Some scripts and integration tests took the port of a listener that they had closed, and `node set-address` then used the next ports too, which the system gives to outgoing connections.
These now claim a block as a local cluster does (`test/cases/ports.py`, `localtest.Port`). They were found by reading, and none was seen to fail.
