# A Python act that ends with a BaseException holds its revoke despite a declared time

Status: fixed.

**Found by** a tester of the Python SDK. An act was ended by a timeout that is no `Exception`, as gevent's is, and its worker lived on. The service had declared `--finished-within 2s`, and the revoke was still pending after 40 s. With an `Exception` it is acknowledged. The guide treats whatever else an act raises alike, and lets the declared time end that permit.

**Cause.** `Guard._act` catches only `Exception` and `asyncio.CancelledError`, so the sink is never told that the holder has stopped. The declared time then begins only when the worker is proved dead.

The SDK of 0.6.0 has it too.

**Fix.** The guard settles such an act as it does one that raised an `Exception`, and then raises the act's own error again. `KeyboardInterrupt` and `SystemExit` [stay as they were](../sdks/panic-never-starts-declared-time.md), since a signal may raise them while the act's thread or child still sends.

**Cost.** The error reaches its caller only after the sink has answered, or the guard's patience has ended.

**Test.** [The case](../../../test/cases/adapters/act-that-raises-base-exception-holds-revoke.py).
