# Edges kept a peak's calls for up to a minute

Status: fixed in part.

**Found by** a tester of overload. When the nodes were short of processors and the edges were not, effects were confirmed up to 77 s after they were due, and new ones waited for seconds after the peak.

**Cause.** A node counts a call's 250 ms from when it has read the call. The edge's queue and the sockets before it had no bound in time.

**Fix.** An edge keeps a ping among its calls to each node. If the node goes on answering for 250 ms without reaching that ping, the edge refuses new effects and spawns until the pong, and those that have waited as long in its queue. It spares up to 256 calls of roots that have little under way. Settlements, checks and revokes are never refused. Nothing in the protocol changes.

**What was set aside.** The age of the oldest open call would have counted calls that wait for an upstream or an election. The ping's age alone would have refused calls to a paused node, which must go to the next leader.

**Cost.** A busy link carries up to 20 pings a second. Some calls that used to be confirmed late now get `OVERLOADED`. An edge also sees more late pongs, and each makes it up to 2 s slower to leave that node if it then falls silent.

**What is open.** The case still failed in its one run since. The median effect waited 98 ms before the peak, and failed in every second from the peak's start to the end of the run, 13 s after the peak. The machine's load was over 100 on 32 cores, and the nodes' one core was not their own. So the run cannot tell whether this change is too little, or whether something else kept the nodes from recovering. The case needs idle cores.

**Test.** `TestAnEdgeRefusesNewWorkWhileItsNodeIsSlowToRead`, and the case `stress/edge-keeps-stale-calls`.
