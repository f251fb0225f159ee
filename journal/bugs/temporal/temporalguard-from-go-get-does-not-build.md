# temporalguard did not build after `go get`

Status: fixed.

Found by a tester who followed the README. The build failed with `found.StoppedCarriers undefined`.

**Cause.** Its go.mod pinned a commit of the main module from before that field. A `replace` line hides that in a checkout, and the test of the installation got the newest client first.

**Fix.** It pins the commit of release 0.6.0.

**Cost.** None.

**Test.** test/cases/user/temporalguard-from-go-get-does-not-build.py, and `TestEachClientInstallsOutsideTheCheckout`, which now also builds the module alone.
