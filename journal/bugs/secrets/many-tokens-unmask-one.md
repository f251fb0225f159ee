# An agent provoked 401s until valid OAuth tokens were no longer masked

Status: fixed.

**Found by** a tester of the proxy. At six proxies an agent read 16 of 48 valid tokens, and made an order with one after its revoke.

**Cause.** Each proxy could fetch 8 tokens, but proxies kept 32 for the service and the record kept 24. Both dropped valid ones without a word.

**Fix.** A proxy drops only expired tokens. From cluster version 7 the record keeps 512, and refuses one more. A 401 brings no new token once the service has 128, so an agent cannot use up the room that renewals need.
Before version 7 the record stays at 24, since proxies of 0.6.0 would refuse for lack of the others.

**Cost.** Every answer is searched for every token. A pattern is now compiled only when an answer has its anchor. The cost was not timed.

**Tests.** `TestNoValidTokenMakesRoomForAnother` in guard/internal/outbound, `TestAFullRecordRefusesANewTokenAndDropsNone` in internal/core/control, and test/cases/proxy/many-tokens-unmask-one.py.
