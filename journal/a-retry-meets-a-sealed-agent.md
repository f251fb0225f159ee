# A retried job's sealed agent gets no new carrier

**Overruled.** A run's agents are now [finished with the run](the-program-names-its-writes.md) too.

Jobs have since [got the first option](bugs/adapters/retry-meets-sealed-agent.md). What follows still holds for runs.

## The problem

[The adapters](framework-adapters.md) finish an agent's carrier at its final answer. Its job may still fail after that. The retry starts the agent again, and gets the same carrier by its name.
If a [seal](sealing-finished-carriers.md) has taken that carrier meanwhile, the agent's first new call gets `REVOKED`. The queue adapters take that for an operator's revoke, and fail the job for good.

So a passing fault can lose a job under a live root, and whether it does depends on how full the root is. This was found by reading, and then reproduced in both languages with a root that has room for 64 carriers.

## The options

| option | verdict |
|---|---|
| Finish agents only with their run or job | A long run could start only 10,000 agents. And a retry that resumes from a checkpoint skips agents, which nobody would then finish, so their job could never be sealed |
| Seal an agent only with its job | The same limit for long runs. The authority also cannot tell a run from an agent |
| Give the agent a new carrier when its name is spawned again | Keys belong to a carrier, so a repeated call would act twice |
| Ask the sealed carrier first, and give a successor only what it refuses | Built, and left out, since the agent escapes a stop. [The patch](../experiments/successors/successors.patch) has its tests |
| **Keep the refusal, and have a retry skip the agents that have answered** | Chosen. Code that ignores this works until its root is half full, so it stays [a known issue](../docs/known-issues.md#agent-frameworks-and-queues) |

## How successors worked

`REVOKED` says that a key has not acted under that carrier, and never will. So the adapter sent a refused call again, under a new carrier beside the sealed one. Three attempts with two seals between them made each of their nine effects once.

A stopped agent must get no successor, and a sink's refusal does not say why it was made. So the adapter finished the refused carrier again, and the authority answered whether only a seal had ended it.
The tests passed for a stop before the seal, a stop of the successor, and a revoke of the root.

## Why they were left out

The wrong guess was that the authority knows of every stop. It records none for a carrier that a seal has taken, because such a carrier can never act again. With successors, its agent could.

| an operator stops the agent | the operator's answer | with successors |
|---|---|---|
| after it was sealed | `REVOKED`: "there is nothing left to stop" | On real processes, in both languages, the retries made six more effects. Without successors they made none |
| after a seal took it, but left it in the root for its unknown outcome | *acknowledged*, with the seal's id | In a test of the authority, it still said that only a seal had ended the carrier, which allows a successor |

By reading, a stop during a pending seal goes the same way as the second. No certificate was false, since a successor is another carrier. But an operator who was told that an agent has stopped would see it place new orders.

To mend that, the authority would have to record stops of sealed carriers, and apply them to successors that already exist. It knows nothing of successors, so that is a new kind of stop, with its own model and certificate.
Even then `use` could get no successor: its block may make several calls, and running it again under another carrier would repeat the first. A job that fails with a clear refusal does less harm than a stop that does not hold.
