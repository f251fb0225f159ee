# Outside results and declarations

## The problem

Each adapter decided for itself what an upstream's answer meant, and each mixed two questions: can the request still land, and
what happened? On a running cluster that gave false results both ways. A 202 was settled, and its effect landed 1.5 s after the
acknowledgement. An MCP tool that acted and then answered 409 was certified as rejected, and its key ran twice. A 429 was certified as
an effect and replayed for ever. And a 500, or a killed proxy, held a revoke until a person acted, whatever the owner knew of the API.

## Choices

These were decided by reasoning and by the model. Only the last section's figures were measured.

| question | chosen | not chosen, and why |
|---|---|---|
| Who classifies? | The guard, from a kind and a status that the adapter reports | The adapter: each would have to fetch declarations, and could get them wrong |
| How does a holder learn the declarations? | With each permit, in `Admit`'s answer | Its own configuration: two holders could disagree, and a change would need restarts |
| How does a holder say that it has stopped? | `Settle` with the outcome `open` | A new call: it would add a method to the public `guard.Sink` |
| When does it say so? | Always | Only when a time is declared: a declaration made during an incident would then end nothing |
| Whose clock runs the declared time? | The leader's monotonic one, from when it first sees the stop. A new leader starts again | A time in the log: a wall clock that jumps would acknowledge falsely |
| How is a holder proved dead? | Its successor holds the same file lock, lists that lock's permits, and reports each | One entry that says "this node has restarted": it misses admissions that are still on their way, and a delayed one would condemn a later process |
| Which lock? | One of its own, held until the process dies, and named by host, inode and content | The data directory's: a stopping node releases that while a handler may still send. The node's id: a copy of the directory has it too |
| Which attempts may a resolver take? | Those admitted as voidable | All, while a resolver runs: that is how a River worker that wrote nothing to PostgreSQL was voided in mid-job. The cost is that a Go program with a separate resolver must set one field |
| When is a holder alive? | For 6 s after a check, and for 6 s after any change of leader | Replicating checks: a write every 300 ms for each slow call |
| Where do repeated 429s go? | Like repeated failures, under a suffix of the key, which exports leave out | All under the key: each try would search all earlier ones |

## A wrong guess

A person's `failed` for a live holder was first refused with `IN_PROGRESS`, which described it well. The first test of it saw the command
succeed, in a scene that took 6.7 s: clients retry that reason, so the refusal became a wait for the holder to fall silent. It is now `INVALID`.

## Figures

One run of each, on a shared 32-core machine that was heavily loaded.

**Starting the resolver.** 40 revokes, each of a root with one orphaned permit at the mail stand-in, at a random phase of the poll.

| | median | slowest |
|---|--:|--:|
| a poll every 200 ms | 86 ms | 202 ms |
| a poll that the partition holds for 200 ms, or until a fence | 8 ms | 14 ms |

**A killed proxy.** `TestDeclarationsLeaveNoRevokeWaitingForAPerson` has 48 agents get 200, 202, 404, 429, 500, 502, 503 and broken
connections, while each proxy node in turn is killed and restarted. With 500 final, reads without effects and a time of 2 s,
each of the four revokes was acknowledged in 2.2 s, and no write ended after its acknowledgement.

`model/permit.pml` has no violation in 1,533 states, and a counterexample for each of its five rules.
