# One hung API made every sink exit

Status: fixed.

**Found by** a tester of overload. A protected API took requests and stopped answering, while agents hung up after a second. With a limit of 4,096 open files, all three sinks exited within 30 s, which ended the other services too.

**Cause.** An effect outlives its caller, and keeps its connection to the upstream. The budget of files counted on one such connection for each open caller, but the only bound was 4,096 calls for each service, whatever the limit. The next checkpoint got `EMFILE`.

**Fix.** `openfiles.ForCalls` is a fifth of the process's limit. Proxies, gateways and bodies on disk all take from it, and divide it by `share.Fits`. A root's share follows what its service can get at that moment, since a fixed 1,024 would have let one root take all of a small budget. The excess gets `OVERLOADED` before it has a permit.

**What was set aside.** Cancelling the upstream's request when its caller hangs up would free the file, but would leave the permit open. A quarter of the limit fits a node, but an edge gives its callers the other three, and would have had no file for itself.

**A wrong step.** The first change counted embedded external effects too, and `TestARunawayRootLeavesRoomAtTheUpstream` failed, since a root no longer got its 4,096. The built-in upstreams of that kind share one connection. They are not counted now, so an embedding program must bound the connections that its own code opens.

**Cost.** One service has at most a tenth of the limit in calls under way on a process. With 20,000 files that is 2,000, and 500 for one root, where it was 4,096 and 1,024. Each call takes one more lock.

**Test.** `TestTheCallsOfAllServicesFitTheLimitOnOpenFiles`, and the case `stress/hung-upstream-ends-every-sink`. In its one run since, a sink had at most 781 of 4,096 files open. No test shows the counting of bodies on disk.
