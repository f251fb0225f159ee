# `resume` through an edge fails for a service's suspension that has ended

Status: fixed.

**Found by** a tester of the operator's tools. A script ran `resume --service payments` and then `resume run-1`, both through an edge. Nearly every time, the second command exited 3 and said that a suspension still stood at payments, although the root committed at once. Its help promises 0 if every service takes the tokens again. With the nodes' URLs it exited 0.

**Cause.** `checkServicesResumed` in internal/cli/suspendservices.go reads the suspended services from the map. An edge answers `GetMap` from its own copy, which it renews only twice a second.

Release 0.6.0 made no such check, and exits 0.

**Fix.** The command asks the control group for the suspensions. It goes by the map only if that call fails.

**Cost.** While the control group is silent, the command waits out one call before it reads the map.

**Test.** [The case](../../../test/cases/archive/resume-at-edge-names-ended-suspension.py).
