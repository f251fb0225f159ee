# The race stage did not check real nodes and edges

Status: fixed in part.

**Found by** a reader of the tests. `make race` gave `-race` to `go test` alone, and the tests build the program with a `go build` of their own. So no node's or edge's process met the detector there.

**Fix.** For five packages, among them the tests of the promises and of edges, the flag is now in `GOFLAGS`, which that build inherits. A race ends its node, and a node that ends by itself fails the test.
All 21 packages whose tests use that build passed once in this way, two at a time and with four tests at once. That showed no race, and took half an hour.

**What failed.** The flag was first given to the whole suite at its usual width. Beside other work, the load average passed 800, and the run was stopped after 22 minutes. It showed no race. Tests of seven packages failed, nearly all by running out of time or missing a count.
Three failures are explained only by a guess:

- In `TestNoHelperOutlivesAnAcknowledgement`, a revoke was acknowledged while a call should have held it. That test declares that calls finish within 1 ms, so a starved gateway's permit may have ended by the declaration.
- In `TestAFenceEvictsItsRoot`, a call had no answer after 35 s.
- In `TestEachReleaseIsTakenOver`, a list of audit events was empty. The next list named an unreachable group, and the test prints only an answer's first difference.

**Open.** In CI, the other packages' nodes, the integration tests, and the adapters in the independent check still run without the detector.

**A second reader** compared CI with that of 0.6.0, and found all eight stages still required, with every package under the detector. A race still ends its node with the new `GORACE`. The detector no longer waits a second at an exit, so it misses a race that would come only then.
The independent check's new clusters, with edges and with repair, do not run in CI. One case that CI ran as open, temporal-child-waits-after-resume, is now fixed and run by hand, and the scenario `long suspension` covers it.
The cases build the Temporal package with `--noCheck`, which drops nothing, since `TestTypeScript` checks the same projects' types.
