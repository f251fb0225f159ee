# A header that was made varying during an upgrade changed keys

Status: fixed.

**Found by** a tester of this release's fixes to the proxy. A retry got 422, and a sibling paid again.

**Cause.** It is among what [the first fix of the header lists](header-setting-breaks-replay.md) missed.

**Fix.** Below cluster version 5, where earlier lists cannot be kept, the change is refused.

**Test.** `TestTheVaryingHeadersCannotChangeInAnUpgrade` in internal/core/control.
