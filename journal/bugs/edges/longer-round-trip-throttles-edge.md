# An edge refuses most effects once its round trip to the nodes has grown by 250 ms

Status: fixed.

**Found by** a tester of edges. The round trip between an edge and idle nodes grew to 340 ms, with no limit on its rate. 400 agents, each with its own root and one open call, committed effects of 16 KiB. In 8 s about 900 were confirmed and about 2,000 got `OVERLOADED`. With the same round trip from before the edge connected, about 4,900 were confirmed and 16 refused. docs/edges.md says that an edge holds calls back if a node falls behind, and none had. The case needs a machine that can offer this load, and cannot tell on a busy one.

**Cause.** Since 26bf3dec a link takes its node to be behind if a ping takes 250 ms longer than `quickest`. That value only falls while the link lives. After a lasting rise no pong is timely, so the window of a link with over 64 open calls stays at 64 KiB for each round trip.

Release 0.6.0 confirmed about 4,400 and refused none.

**Fix.** The third late pong in a row becomes the link's round trip. Late pongs narrow the window, so a backlog would have shrunk by then. Any quicker pong lowers the value again.

**Cost.** The window is narrow for a few round trips after the rise. A node that stays slow however little it gets is taken to be far away, and gets more calls than before.

**Test.** [The case](../../../test/cases/edges/longer-round-trip-throttles-edge.py), and `TestALinkFollowsALastingChangeOfItsRoundTrip`. The machine was too busy for the case in both runs after the fix, so only the unit test confirms it.
