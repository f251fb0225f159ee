# One hung API kept every new caller out of an edge

Status: fixed.

**Found by** a tester of overload. Agents called a hung API through an edge, which then had all of its 4,096 files open. All 40 commits and revokes on new connections got no answer, and the edge did not say why.

**Cause.** Each hung call kept two files, and the edge's budget left none for upstreams. [The same mistake](hung-upstream-ends-every-sink.md) ended the sinks.

**Fix.** The edge's proxies take from the same fifth of the limit. A port that cannot accept a connection for lack of a file is now listed among its process's problems.

**What was set aside.** The edge could close the socket of a caller that has hung up. That proved needless, since those sockets count in the callers' pool, which closes them when it is short.

**Cost.** It is that of the other entry.

**Test.** `TestTheCallsOfAllServicesFitTheLimitOnOpenFiles`, and the case `stress/hung-upstream-shuts-edge-to-all`. In its one run since, the edge had at most 742 files open, and none of the 40 calls failed.
