# `resume` exited 0 while the root's service still refused it

Status: fixed.

**Found by** a tester of the operator's tools. The root and its only service were suspended, and the resume of the root reported success.

**Cause.** The command is older than the suspension of services, and never looked at them.

**Fix.** It reads the map again after the resume. If a service of a resumed root is suspended, it names that service and exits 3.

**Cost.** One more call, and while any service is suspended, one for each resumed root.

**Test.** `TestAResumeSaysThatItsRootsServiceIsSuspended` and `test/cases/archive/resume-exits-0-at-suspended-service.py`.
