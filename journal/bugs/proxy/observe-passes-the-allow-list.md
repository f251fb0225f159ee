# A request without a token passed the list of allowed calls

Status: fixed.

Found by reading the proxy. In observe mode, an agent could make a forbidden call by leaving its token out.

**Cause.** The list is applied at admission, which such a request does not have.

**Fix.** The proxy and the gateway name the call when they ask whether it may pass, and the node applies the list under its lease.
With a list, the proxy also refuses the parameters and headers that override a method or a path.

**Cost.** A new field in `PassUnfenced`, which an older node ignores. With a list, the proxy stores such a body before it sends it. Old callers' calls must be on the list.
A guard of your own names its calls with `PassUnfencedCall`.

**Tests.** `TestObserveModePassesOnlyAllowedCalls`, and "only allowed calls pass" in the gateway's `TestObserveMode`.
