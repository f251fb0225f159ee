# A tool server's JSON-RPC error had no receipt

Status: fixed.

**Found by** reading the gateway's code. The agent could not tell such an error's outcome, or that it was a replay. A server could also forge `rootfence/reason` in it.

**Cause.** The error passed as it came, since it has no `_meta`.

**Fix.** The gateway's names go into the error's `data`, as in its own errors, and the server's names with that prefix are removed.
If `data` is no object it stays as it is, and they go into the error's `_meta`, which SDKs may drop.

**Cost.** The members of the error and of its `data` come in sorted order. Their values do not change.

**Test.** "an error has its receipt", in the gateway's `TestOutcomes`.
