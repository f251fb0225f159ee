# A job's retry doubles the write of an AI SDK agent whose prepareCall sets prepareStep

Status: fixed.

**Found by** a tester of the adapters. A fenced `ToolLoopAgent` had a `prepareCall` that returned a `prepareStep`, as the SDK's types allow. In a BullMQ job its model failed after an order. The retry made the same order under another key. The guide to queues promises that a retried job repeats no effect, and the guide to agents exempts only the tools that `prepareCall` adds.

**Cause.** `Turn.adapt` in ai.ts puts its own `prepareStep` into the settings, and `prepareCall` replaces it. `#results` then stays undefined, so tool calls do not share the job's order, and their keys come from the model's ids. The check before each call of the model is lost too.

The SDKs of 0.6.0 double the write too, as they did for every retried agent.

**Fix.** The adapter wraps `prepareCall`, and puts its own work before whichever `prepareStep` that returns, or in the place of a missing one.

**Cost.** The tool calls of such an agent get other keys than in 0.6.0.

**Test.** [The case](../../../test/cases/adapters/prepared-calls-step-doubles-retried-write.py).
