# While a node is paused, a 401 with no proved end holds all roots' calls for over three seconds

Status: open.

**Found by** a tester of the HTTP proxy. Two services used OAuth, and one of a service's three nodes was paused. At another node, one agent asked for a path whose 401 ended only with its connection. Another root's plain read, for which the token was still good, then took about 3.3 s, each time until the proxy had 8 tokens. The guide to credentials says that requests wait out one second after such a 401.

**Cause.** Since 141c8392 such requests wait for `telling`. That covers the second for the silent peer, the `newsWait` in `announce`, and another `newsWait` in `recordToken`, one after the other.

It is new since that commit. Before it those reads took about 0.3 s, as in 0.6.0.

**What a fix needs.** None has been tried. To end the wait after a second would send requests with a token that may be dead, and so bring back [the permits that stay open](unended-401-strands-later-calls.md), which are worse than a delay. The commit therefore stays.
The two `newsWait`s could perhaps overlap, which would leave over two seconds. That changes the order that keeps a token from showing, so it needs an argument of its own.

**Test.** [The case](../../../test/cases/proxy/paused-peer-lengthens-wait-after-401.py).
