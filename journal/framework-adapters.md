# Adapters for agent frameworks and queues

**Overruled** in its keys, its names and the time of an agent's finish: [the program now names its writes](the-program-names-its-writes.md).

This is the first design. [A later reading of the frameworks](what-survives-a-retry.md) replaced several of its guesses.

## The problem

Release 0.5.0 was tried with three agent frameworks and two queues. No effect landed after a revoke, but the agents made 21 to 202 more model calls, since each framework shows a refusal to the model as a tool error.
Sub-agents were missing from the certificate's tree, or merged by name. A suspension of 5 s ended every run, and one of 2.5 s failed a job for good. LangGraph copied a token into every checkpoint, and failed jobs kept theirs in Redis.

## One shared part

Each language has one shared part, and each adapter only maps its framework's hooks to three moments: before the model, around a tool call, and the agent's end.
The token lives in `AsyncLocalStorage` or a `ContextVar`. Each framework's own context was the other choice, but the OpenAI SDK serializes its context and LangGraph saves `configurable`.

A run has a carrier of its own above its first agent. A hand-off's target stands beside the agent that handed off, and not under it, because a run that resumes from saved state begins at the target and cannot know the path to it.

## Learning of a revoke without a key

No call tells a token's holder whether it is still live. The first guess was to spawn the agent's own name again before each model call, but a repeated spawn succeeds after a revoke, so that a late retry learns what happened.
`GetRoot` would do, as on Temporal, but it needs an auditor's key in the agent's process.

So an agent learns from its next refusal. A refusal does not say whether the root was revoked or only this sub-agent was stopped, and the parent must end in one case and run on in the other.
The parent therefore spawns a new name, `outlived N`. After a revoke that is refused and leaves no trace. After a stop it costs one carrier.

Model calls after the acknowledgement, with a planner and two buyers that are both at work:

| | calls |
|---|--:|
| only the refused agent ends | 3 in five of the seven drivers, and the two that stream failed the test too |
| its parent is asked with a spawn (kept) | at most 2, one for each buyer |
| the model is behind a proxy too | 0 |

The goal was one call for a run. It is met for each agent, and missed for a run with several agents at work, unless the model is behind a proxy. An agent with only unprotected tools learns nothing.
A call that checks a token with no key would close both gaps, at the price of one authority read for each model call. It is not built.

## Keys

| a key made from | a retry whose body has a timestamp | a retry in another order |
|---|---|---|
| the request's digest | a second effect, silently | right |
| the request's place in its tool call (kept) | `KEY_REUSED` | `KEY_REUSED`, and a request that has moved to a new place runs again |

The second is kept because it fails loudly. Three more things turned out to be needed, and the tests fail without each:

- The carrier's path is a part of the key. The proxy sends an API one key for siblings that send the same key and request, so two sub-agents' first orders became one.
- A request that failed keeps its key. Otherwise a tool that retries after a 429 succeeds under its second key, and its own retry runs again under the first.
- In LangGraph the adapter is the innermost middleware. Outside `toolRetryMiddleware`, the retried tool goes on counting and orders twice. That is why `fenced` takes the other middleware as an argument.

Tool call ids alone are not trusted, since a model may repeat them. LangGraph's task id, or the AI SDK's turn, goes into the key too.

## Suspensions

An agent waits in place. A job goes back to its queue, since one suspended root could otherwise fill every worker. A job in which an agent has begun waits too, since a model that is asked again makes new effects.
Celery's `retry` counts towards `max_retries`, so the task sends its own signature again.

## What each framework needed

- **OpenAI Agents.** Wrapping each tool's `invoke` was the obvious way. The SDK's source keys a tool's argument parser and its MCP identity by that very function, so a wrapper would give `needsApproval` unparsed arguments.
  The adapter enters the context from the event `agent_tool_start` and leaves tools alone. That relies on the event and the tool running in one asynchronous function, which the tests' trees check.
- **LangChain for JavaScript** makes a tool's error fatal as soon as any middleware wraps tool calls. The adapter turns errors back into messages when it is the only such middleware.
- **The AI SDK.** `prepareCall` looked like the place for an agent, but the agent then replaces `onEnd`. The adapter builds an agent for each call from the public `settings`.
- **Celery** sends a chain's next task after the task before it has returned, where a refusal would lose it. If its spawn is refused then, that task spawns its carrier when it starts.
  It was first named by its task id, and a retried parent then made its effect twice, since a chain gets new ids each time it is sent. It is now named by its place in the chain.

## Python's async client

It runs the blocking client's calls in threads, so routing and retries exist once. Each call has a thread of its own, because asyncio's pool has at most 32, and calls that wait for a suspension would hold up a revoke.
A client on asyncio's own sockets was not built or measured.

## A second reading

It looked for two calls with one key, and one call with two. Each row has a case in `test/integration/adapters/keys_test.go` that failed before its fix.

| use | what happened | now |
|---|---|---|
| BullMQ: one name and `jobId` in two queues | one effect was lost | the queue is a part of the carrier's name |
| Celery: a task passes its headers on to another, or calls itself | one effect was lost | only a retry keeps the header, and a direct call goes on counting |
| AI SDK: the turn after an approved call repeats its id | one effect was lost | results are counted, and not the model's messages |
| AI SDK: an approval is given in the same run, which is then resumed | the effect was doubled | the call keeps the carrier that asked |
| OpenAI: a state is restored in the run that saved it | it got a second carrier, so other keys than after a crash | refused |
| Celery: a task of an eager group or chain retries | the effect was doubled | `apply` gives a carrier too |
| a job with a graph but no agent is suspended | the graph began again, and doubled its effect | the job waits |
| a Celery chain's first task, and an agent that is handed the work back | they were finished with work still to come, which a seal would refuse | the finish comes later |
| a Celery chord | by reading: its body's carrier depends on which task ends last | refused. Its carrier would have to travel in every message of nested canvases |

These found nothing: Celery's nested groups under a retried parent, two services in front of one API, and the queue guide's samples as written.
Eight OpenAI sub-agents at once, with the same call ids, kept their own carriers on Node.js 20, 22 and 24.

A BullMQ worker was suspected of spinning. It uses 0.9 s of CPU to start and 0.01 s in five idle seconds. The load came from some 35 drivers that started at once, so the tests now play four short scenes at a time.
