# Two Python generators that streamed inside their runs swapped their roots

Status: fixed.

Found by a tester of the adapters. One thread read both in turn, and a revoked root's order landed under the other root.

**Cause.** A generator has no context of its own, so the run that was entered last held for both.

**Fix.** A block notes the generator that has entered it. While that generator is suspended, its reader keeps its own work, and gets `INVALID` for beginning another. The error names `rootfence.streaming`, which gives a generator its own work.
Finding the work by the stack alone was rejected, since LangGraph runs nodes in threads while the generator is suspended.

**Cost.** A test whose fixture yields inside a run can no longer begin a delegate there. A context manager that is written as a generator is not affected.

**Test.** `test/cases/adapters/streaming-generators-swap-roots.py`.
