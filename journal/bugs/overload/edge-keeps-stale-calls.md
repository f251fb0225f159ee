# Edges keep a peak's calls for up to a minute

Status: open.

**Found by** a tester of overload. When the nodes were short of processors and the edges were not, effects were confirmed up to 77 s after they were due, and new ones waited for seconds after the peak.

**Cause.** A node counts a call's 250 ms from when it has read the call. The edge's queue and the sockets before it have no bound in time.

**An attempt that failed.** An edge kept a ping among its calls to each node. If the node went on answering for 250 ms without reaching that ping, the edge refused new effects and spawns until the pong, but for a few from roots with little under way.

The case still failed in its one run with that change: the median effect failed in every second from the peak's start until 13 s after its end. The machine's load was over 100 on 32 cores, so the run cannot tell whether the change was too little. The change also [refused light work at a distant edge](far-edge-refuses-light-load.md), and so it was undone.

**What was set aside.** The age of the oldest open call would count calls that wait for an upstream or an election. The ping's age alone would refuse calls to a paused node, which must go to the next leader.

**What the next attempt must do.** It must subtract the link's least round trip, refuse nothing while the link has few open calls, and be measured on idle cores.

**Test.** The case `stress/edge-keeps-stale-calls` is expected to fail.
