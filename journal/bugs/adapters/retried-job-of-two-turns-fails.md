# A job that gives a thread two inputs cannot be retried

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A job had a thread draft a text and then polish it. The second turn failed once, and no turn made a write. The retry got `INVALID` at the first turn, so the job's order was never made.

**Cause.** The second invocation marked the first turn as followed, and a retry that met that mark was refused, even if the turns had made no write.

The SDKs of 0.6.0 and of c204225b order once. It began with e79ad46c.

**Fix.** The resumption of a retried job's turn was undone, so an input always begins a new turn.

**Cost.** A retry that gives a thread an input again [repeats that turn's writes](retried-job-repeats-agent.md), as in 0.6.0.

**Test.** [The case](../../../test/cases/adapters/retried-job-of-two-turns-fails.py).
