# Two tests failed on a machine with a third of its cores

Status: fixed.

**Found by** a run of CI while the machine's host took two thirds of its processors, and syncs stalled for up to ten seconds.

**A task's end.** `TestTasks` had a revoked root's task report three ends that prove nothing, and then a result. The gateway ends that root's stdio process five seconds after the first such report, by design, and the permit then waits for a person. So the test passed only if it took under five seconds. The permit that it left open also failed the next subtest.
The first guess was a resolver that a change of leader had stranded. The log misled, since a resolver names only a permit's first failure.
At a URL the test is as it was. For a process, each report now has a root of its own whose revoke must stay pending, and the results are tested without them. A second reader missed a report that a result follows, so a live root has that. The reader also noted that two polls must still come within those five seconds.

**A replacement.** `TestAWipedNodeFindsAClusterWhoseOtherNodesAreAllNew` ran `node replace` just after `status` was healthy, and an election came between the two. The command rightly refused, and said to try again. The test now does so for that refusal alone.

**The stalls.** Each test wrote its own copy of the program, of about 70 MB, to the disk that its nodes sync. Tests that run at one time now share one file through hard links. The linter and the models also wait until the tests and the cases are over, and run beside the integration tests and the independent check. Neither gain has been measured by itself.

**A further reader** found the live root's step sound. A gateway that settles at the report stops polling, which fails the step, and one that ends the process gets no result. It tries only the first of the three reports.
