# The program names its writes

## The problem

The adapters of 0.6.0 and 0.7.0 derived a write's key from its place: the carrier, the tool call or the graph's task, and a count. They had to guess which write of a retry repeats which write of the attempt before it.
Each fix of a guess met another shape of program. At 0.7.0, eighteen open cases had this one cause. Ten of them doubled or skipped a write silently under default settings, and seven were regressions from 0.6.0.

| the guess failed when | cases |
|---|---|
| a retry skipped or reordered writes | retry-shifts-keys, parallel-tools-double-write-in-retry, edit-that-drops-unsent-write-doubles-the-next |
| something began anew under another name | retried-delegate-repeats-settled-write, retried-job-restarts-saved-thread, retried-job-passes-breakpoint, retried-node-repeats-entrypoints-tasks, retried-node-repeats-subgraph-with-memory, renamed-delegate-restarts-subgraph |
| the adapter resumed a subgraph that LangGraph would have begun anew | node-that-leaves-stream-skips-subgraphs-step, retried-subgraph-asks-for-ever, fenced-model-call-keeps-subgraphs-bad-answer |
| a write searched for its place after an edit | superseded-job-meets-corrected-one, edited-nodes-writes-take-quadratic-time, edited-nodes-writes-to-one-service-wait |
| two things got one place | wrapped-function-called-twice-skips-write, upgraded-node-keeps-runs-keys, job-ids-collide-across-resumption |

Temporal, DBOS and Restate do identify a step by its place, but they own the journal and demand deterministic code. Inngest has the program name each step, and Stripe's clients make up a key only for their own resends.
The adapters own no journal, and a model is not deterministic.

## The options

| option | verdict |
|---|---|
| Go on mending the guesses | The last release did so, and its fixes made seven of these cases |
| A random key by default | Every program that relied on derived keys would silently double its writes |
| The tool call's id | It changes when the model is asked again |
| The request's content | In a prototype whose scripts used the item as the key, eleven scripts lost a second, equal order |
| **The program gives a key, and a write without one is refused** | Chosen. It breaks every keyless write, but loudly, and before anything is sent |

A prototype for LangGraph alone, in both languages, made each order once in all ten silent cases, and kept every stopped agent stopped. The product extends it to jobs, the OpenAI SDK and the AI SDK.

## The design

- A write needs a key, or the word `fresh`. A suspended job that has made a fresh write waits in its worker, since the adapter's own new beginning would repeat that write.
- A job needs an id, whose whole digest is in its carrier's name. Celery's `task_id` could not serve: Celery makes one up for each task of a canvas, and the adapter cannot tell it from the program's. A chain's later tasks need ids too. Naming them by their places would have kept a count for the tasks that hooks send, and made eager mode differ from a broker.
- An agent's or a delegate's carrier is its parent and its name. The name is the one that 0.7.0 gave to a first use, so a delegate, an OpenAI agent or an AI SDK agent that a run or a job starts by itself keeps its carrier across the upgrade. Others do not, so work that has the mark of 0.7.0 is refused. Work of 0.6.0 has no mark.
- One wrapper is left in LangGraph. It reads whether a thread can go on, since a seal would otherwise take a waiting run. LangChain's queues are still bound to their callers' contexts.

The SDKs' sources lost 3,080 lines and gained 800, in which the twelve files that followed LangGraph's tasks became two, with 126 lines between them.

## The result

All eighteen cases are right, and so are three more: failed-write-gives-key-to-other-accounts, subgraph-that-wrote-keeps-its-bad-answer and retried-run-meets-sealed-delegate.
The scripts' rig now tries each write without its key first, and its API counts a second carrier's repeat as a second order. An API that obeyed every key would have hidden a wrong carrier, since keys no longer contain the carrier's path.

Five fixed cases fail again, because the deleted code had also mended LangGraph. It finds a node's subgraphs by their order, as in resumed-delegates-swap-subgraphs and three others, and in both languages it can give an earlier answer to a later question, as in retried-subgraph-takes-earlier-yes.
The first fault let a stopped agent's call commit, so [it is now refused](a-subgraph-keeps-its-owner.md).
The integration tests that expected the mended answers now compare each graph in a run with the same graph outside one.

A key is only as good as its source. Two scripts made theirs inside the retried subgraph, and ordered twice in the prototype. One now makes its number in the parent graph. In the other the model words the order anew, so the retry gets `KEY_REUSED`.
Equal keys are also likelier now, and an API gets one `Idempotency-Key` for siblings' equal requests. A key for each carrier would make a replacement pay twice, so siblings-share-one-payment stays as a limit.

## When a carrier is finished

A name can come again at any time, so a carrier can no longer be finished at its agent's answer. The wrong guess was that finishing it with its run would cost nothing.
Five integration tests showed otherwise: a run that pauses for an approval and is resumed may skip an agent that has answered, and nobody then finishes it. No seal takes it or its run.

| option | verdict |
|---|---|
| Finish the agents that have answered when the run pauses | In a long-lived root, a planner that calls its buyer again after the approval would get `REVOKED` |
| Save their names in the framework's state | It would change LangGraph's checkpoints again. The OpenAI SDK's state already lists the agents that handed off, and the adapter reads those |
| Have the authority finish a carrier with its descendants | It is the whole fix, and would serve jobs too. It needs a new call, and was not built |
| **Remember them in the process, for 1,000 runs** | Chosen. A run that another process resumes [still leaves them unfinished](../test/cases/adapters/run-resumed-elsewhere-leaves-delegate-unfinished.py) |

A run that held back every finish could start only 10,000 names, so it holds back the last 300, as a job did before.
