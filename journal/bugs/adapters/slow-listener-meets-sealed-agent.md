# A slow listener of an OpenAI agent's end got REVOKED under a live root

Status: fixed.

A tester of the fixes to the adapters suspected it by reading, as a regression from 0.6.0. The listener's record was never filed.

**Cause.** A listener now runs as its agent, and the SDK does not wait for it. The agent was marked finished at the event, and a seal took it.

**Fix.** The agent is marked once the promises of the runner's and the agent's listeners have settled, or with its caller if that ends first. The first version forgot a hand-off's listener at the last agent's end.

**Cost.** The adapter calls the listeners of `agent_end` and `agent_handoff` itself.

**Test.** `test/cases/adapters/slow-listener-meets-sealed-agent.py`.
