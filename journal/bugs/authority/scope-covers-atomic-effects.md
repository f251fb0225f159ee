# A scope of every request and every tool covered atomic effects

Status: fixed.

Found by a tester of the authority. A carrier with `* /*` and `tool:*` made a payment, although the manual says that no pattern matches an atomic effect.

**Cause and fix.** A special case took those two patterns for no scope at all. It is removed.

**Cost.** Such a carrier can no longer read MCP resources, or make an effect that names no call. **Test.** `TestACallMustMatchEveryScope`.
