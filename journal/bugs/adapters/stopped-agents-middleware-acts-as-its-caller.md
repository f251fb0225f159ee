# A fenced agent's other middleware wrote under the caller's carrier

Status: fixed.

Found by a tester of the adapters. A middleware that carried out tool calls itself placed three orders after its agent's stop.

**Cause.** The adapter entered the agent's work only around the tool.

**Fix.** `fenced` runs each hook of the other middleware, and the model's call, in a step of the agent. The finish has moved to a first middleware, whose last hook runs after all others.
An outermost middleware alone would have missed the hooks that are nodes. The OpenAI SDK's guardrails and hooks and the AI SDK's callbacks had the same mistake, and now run as the agent too.

**Cost.** Those writes have another carrier and new keys, so runs that make them must be drained before the upgrade.

**Test.** `test/cases/adapters/stopped-agents-middleware-acts-as-its-caller.py`.
