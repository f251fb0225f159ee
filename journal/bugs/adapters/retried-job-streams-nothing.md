# A retried job that streams a finished turn gets nothing, and sends an empty reply

Status: fixed.

**Found by** a tester of the adapters, in Python and TypeScript. A job streamed a thread's turn, and failed once afterwards, before any write. In its retry the stream had no chunk, so the job sent an empty reply and succeeded. The guide of queues said that such a turn is resumed "with the answers that it has saved".

**Cause.** The retry's input was replaced by none. A thread that has ended then runs no node, so a stream of updates yields nothing. Only `invoke` returns the saved state.

The SDKs of 0.6.0 and of c204225b send the whole reply. It began with e79ad46c.

**Fix.** The resumption of a retried job's turn was undone, so an input always begins a new turn.

**Cost.** A retry that gives a thread an input again [repeats that turn's writes](retried-job-repeats-agent.md), as in 0.6.0.

**Test.** [The case](../../../test/cases/adapters/retried-job-streams-nothing.py).
