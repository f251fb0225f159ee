# An old caller could not follow a redirect to another server

Status: fixed.

**Found by** a tester of the proxy. In observe mode, a download was sent to `/.rootfence/outside`, and got 401.

**Cause.** The rule that keeps a token from leaving was applied to a caller that has none.

**Fix.** For such a caller, only URLs below the base lead to the proxy. A relative URL outside the base is made absolute, and any other is left as it is. `Link` and `Refresh` follow the same rule.

**Test.** [The case](../../../test/cases/proxy/observe-breaks-outside-redirect.py), and `TestObserveModeLeavesAnOutsideURLAsItIs`.
