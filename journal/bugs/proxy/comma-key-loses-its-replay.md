# A key such as `3,3` lost its replay at the upgrade

Status: fixed.

**Found by** a tester of the proxy's fixes. The repeat of a write that had committed under release 0.6.0 got 400.

**Cause.** [The refusal of joined keys](joined-keys-make-second-effect.md) came before any replay was looked for.

**Fix.** The proxy refuses only a new effect with such a key.

**Cost.** At the MCP gateway, an `Idempotency-Key` of that form gets its replay only if it is sent in quotes.

**Test.** [The case](../../../test/cases/proxy/comma-key-loses-its-replay.py).
