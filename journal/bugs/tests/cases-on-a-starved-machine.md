# Three fixed cases failed on a starved machine

Status: fixed.

**Found by** a run of CI on a host that was short of processors, and had a slow disk. In each case the script or its rig was at fault.

**three-decays-stop-group** showed its bug: all three stores were set aside. The script changed a byte in each stopped store, and took it that nothing needed those blocks.
But it did not look at the answer to its revoke, nor wait for a replica that lagged. After the restart, a late fence reads the root's rows, and a lagging replica needs a snapshot, which reads them all.
Each of the two, brought about on purpose, gave CI's result. A read that meets damage in every copy stops a group by design, since one member must keep its data undamaged.
The script now needs the acknowledgement, restarts the sinks, waits until every replica has applied the same entry, and only then stops them, changes the bytes and starts them on the decayed stores. Its time for new work begins once each node has found its decay.

**handover-to-member-without-majority** could not start its cluster, and **remove-takes-leaving-voter** got no commit in 30 s, though it repeated the key. Both send all the nodes' traffic through the rig's proxy, which had two Python threads for each connection.
On two crowded cores the proxy answered a dial later than the 1.5 s that a node allows, and the new dials added to its work. That was reproduced for the first case. The second left no logs of its nodes, so its cause is inferred.
One thread with asyncio was tried first, and fell behind too. The proxy is now a Go program.

The first of those scripts also went by speed, since it allowed six elections in 40 s whatever their cause. It now allows as many more as the authority's groups had, which have no fault, and at most six handovers.

**The same mistakes elsewhere.** The rigs gave a cluster from 15 to 90 s to start, and a set-up call from one attempt to 30 s. Every wait of a rig whose end means "cannot tell" now lasts three minutes (`test/cases/patience.py`).
`root create` and `spawn` are repeated when they say to try again, and so is a proxy's request that meets a stale view while every node runs.
No two scripts can claim one block of ports, but dev-never-starts-on-its-backup left its block unclaimed between two runs of `dev`. It now keeps the block, and gives the second run as long as the first.

**What still goes by time.** A call whose answer a script judges keeps its limit, as do the waits that the scripts set themselves.

**Tests.** The three cases, each of which still shows its bug on 0.6.0.

**A second reader** ran six of the changed scripts on 0.6.0, and each showed its bug: those three, shard-forgets-revoke-during-move, leaving-voter-is-not-awaited and late-resume-ends-newer-suspension. The handover's had 14 handovers and 32 elections, against none at the authority.
They are as strict about their own bugs. three-decays-stop-group had ceased to start a group whose stores have all decayed, and does so again.
One thing that the scripts noticed by the way is lost, and was left because it goes by speed. A start, a set-up call or a proxy's stale view that takes up to three minutes fails no script. No script of the proxy's rigs has a stale view as its verdict.
