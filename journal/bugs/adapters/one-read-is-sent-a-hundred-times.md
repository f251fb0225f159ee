# One GET was sent about 80 times

Status: fixed.

Found by a tester of the adapters. The API dropped the connection, and each repeat left a permit open.

**Cause.** A read has no key, and was repeated after an unknown outcome all the same.

**Fix.** A request without a key is repeated only if nothing happened, which includes a refused connection before any redirect. A random key for each read was rejected, since the ledger would then keep every answer.

**Cost.** A read that meets a dying proxy now throws `OUTCOME_UNKNOWN`.

**Test.** `test/cases/adapters/one-read-is-sent-a-hundred-times.py`.
