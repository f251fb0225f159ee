# A job that polls a thread gets its first answer in every retry

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A job asked a thread whether a parcel had come, and asked for a retry while it had not. The graph made no write. It ran once in four attempts, the job failed, and its order was never made. A job that retries because of a bad answer fares the same. Nothing said that the graph was skipped.

**Cause.** A job's first invocation with the same input was taken for a repeat, also if that turn had ended and had made no write that a new turn could double.

With the SDKs of 0.6.0 and of c204225b the second attempt orders. It began with e79ad46c.

**Fix.** The resumption of a retried job's turn was undone, so an input always begins a new turn.

**Cost.** A retry that gives a thread an input again [repeats that turn's writes](retried-job-repeats-agent.md), as in 0.6.0.

**Test.** [The case](../../../test/cases/adapters/polling-job-gets-its-first-answer.py).
