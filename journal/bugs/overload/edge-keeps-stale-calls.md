# Edges keep a peak's calls for up to a minute

Status: fixed.

**Found by** a tester of overload. When the nodes were short of processors and the edges were not, effects were confirmed up to 77 s after they were due, and new ones waited for seconds after the peak.

**Cause.** A node counts a call's 250 ms from when it has read the call. The edge's queue and the sockets before it had no bound in time.

**An attempt that failed.** An edge refused new effects and spawns while a ping was over 250 ms old. That [refused light work at a distant edge](far-edge-refuses-light-load.md), and did not make the case right, so it was undone.

**Fix.** A busy edge keeps a ping among its calls to each node. If that takes 250 ms longer than the link's quickest one, the edge narrows a window on the bytes that the node has not read (client/backlog.go). The rest waits in the edge's own queue.
An unsent effect or spawn gets `OVERLOADED` after 1 s, or after 250 ms if its root floods the link or its caller has gone. A link with at most 64 open calls holds nothing back.

**What was set aside.** The age of the oldest open call would count calls that wait for an upstream or an election. Refusing on a late ping alone would refuse calls to a paused node, which must go to the next leader.

**Cost.** After a node has stalled, the window takes up to half a second to open again. A busy edge pings each node 20 times a second, and late pongs make it up to 2 s slower to take that node for silent.

**At first still open.** The case still showed its bug in the one run that finished, at a load of over 100 on 32 cores: the median effect failed from the peak's start to the run's end. The program without this change waited 9 s there, in a run that was slow from its start, so the two cannot be compared.
Only 3,442 of 439,682 failures were this new refusal. Most were refusals at a door, and the leaders changed 15 times, so a backlog at the edge may not be the main cause. The next attempt needs idle cores.

**Test.** `TestANodeThatIsBehindGetsNoStaleCalls`, `TestAnUnsentCallIsDroppedWhenItsCallerHasGone` and `TestAFarOrLightLinkHoldsNothingBack`. The case `stress/edge-keeps-stale-calls` is expected to fail.

**Closed.** With [the edge's admission](../../admission.md), the case was right in three runs of three on idle cores. The program just before that change was not tried.
