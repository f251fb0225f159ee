# LangGraph's retry policy started a stopped agent under a new carrier

Status: fixed.

Found by a tester of the adapters. In both languages the agent ordered after its stop was acknowledged.

**Cause.** A retried task goes on counting its subgraphs, and that number was a part of the carrier's name.

**Fix.** Each attempt counts from the start, so the agent resumes from its checkpoints under its first carrier. See [the account](../../what-survives-a-retry.md). Dropping the number would have merged two true calls of one agent.
The first version left the case unsure: LangChain wrapped the second attempt's refusal in a class of its own. A run now unwraps it.

**Cost.** None, since [a subgraph that had ended begins anew](retried-node-gets-subgraphs-old-answer.md).

**Test.** `test/cases/adapters/retry-policy-revives-stopped-agent.py`.
