# A fenced RealtimeAgent could not connect

Status: fixed.

Found by a second tester of the adapters, as a regression from the first fixes. `connect` threw `INVALID`.

**Cause.** The adapter's hooks needed a call of a `Runner`, and a realtime session has none.

**Fix.** A session is one turn, which the adapter finds by the session's context.

**Cost.** None.

**Test.** `test/cases/adapters/realtime-agent-is-refused.py`.
