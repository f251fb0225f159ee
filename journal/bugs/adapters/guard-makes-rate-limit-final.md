# A guard settled a 4xx with Retry-After as refused for good

Status: fixed.

Found by a tester of the clients. The retry got `refused`, and did not act.

**Cause.** The guards went by the status alone, and only the proxy read the headers.

**Fix.** The guards read a result's headers as the proxy does.

**Cost.** None.

**Test.** `test/cases/adapters/guard-makes-rate-limit-final.py`, and `TestAResultThatAsksForARetryIsNoRefusal` for Go.
