# A guard's Close did not order its settlements before its return

Status: fixed.

Found by the race detector in CI, once, in `TestGuardScripts`. A settlement had ended just before `Close`, and the test then read what its sink had written.

**Cause.** With no settlement left, `Close` returned by the length of a channel, which synchronises nothing.

**Fix.** It waits for the goroutines in that case too. **Cost.** None. **Test.** `TestGuardScripts` under the race detector, which shows it only now and then.
