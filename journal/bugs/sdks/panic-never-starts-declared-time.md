# After a panic in `Act`, the declared time never started

Status: fixed.

**Found by** a tester of the clients. `Act` panicked, net/http recovered, and with `--finished-within 1s` the revoke still waited for a person.

**Cause.** The guard never told the sink that the holder had stopped, and nothing else could, since the process lived on.

**Fix.** It reports that in the background, and the panic goes on. It costs nothing.

Python's `KeyboardInterrupt` stays as it is. It comes from outside the act, which may be waiting for a thread or a child that still sends.
Its `CancelledError` [does not](python-async-habits.md).

**Test.** `TestTheDeclaredTimeRunsAfterAPanic` in guard/httpguard.
