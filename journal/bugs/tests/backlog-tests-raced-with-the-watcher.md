# The tests of an edge's backlog raced with the client's watcher

Status: fixed.

**Found by** running the race build of `client` on two crowded cores. Three tests in `client/backlog_test.go` failed with a data race in 54 of 450 runs.

**Cause.** Those tests sweep a link themselves, on a clock of their own. Adding a call also woke the client's real watcher, which ran 50 ms later and cleared a map that the test's sweep had written. In the product only the watcher sweeps, so it has no such race.

**Fix.** The tests' client has a watcher that never wakes. No assertion has changed, and all of 450 runs then passed on the same cores.

**A second reader** found the tests as strict, since none of them relied on the real watcher's sweep.
