# The README's go get did not give a program that builds

Status: fixed.

A tester who followed the guides got 23 "missing go.sum entry" errors. The module's top has no package, so the command fetched no dependency.

**Fix.** The README names the client's package. **Cost.** None. **Test.** `TestEachClientInstallsOutsideTheCheckout` now runs the README's own line.
