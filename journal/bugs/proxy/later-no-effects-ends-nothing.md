# A new `--no-effects` did not end a call that was under way

Status: fixed.

**Found by** a tester of the proxy. With a stream still flowing, or its proxy killed, the declaration left the revoke pending. A dead proxy's call also kept its key at 409.

**Cause.** The sink compared declarations only with permits whose holder had stopped. That caution is needed for a time, and not for a call that changes nothing.

**Fix.** The leader also ends such a call when a revoke or a suspension waits for it. Once its holder is silent, so does a read that is declared to have no effects,
and a call whose key another holder wants. This came after [the fix of the label](later-declaration-matches-label.md), whose harm it would have widened.

**Cost.** The leader looks at the open permits of fenced roots 20 times a second. A stream that began before the declaration flows on to its agent after the acknowledgement.

**Test.** `TestACallWithNoEffectsWaitsForNoHolder` in guard/httpguard.
