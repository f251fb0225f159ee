# One road for an external effect

## The problem

An external effect had three roads. `Guard.Do` made single calls, and every adapter used it. `Pipeline` repeated its steps in batches, and only the drill's
stand-ins used that. Effects that left a batch were batched again by a third mechanism. So the drill measured code that no user ran, and each rule had to hold three times.

Two more faults showed in overloaded fleets. Each slow permit was checked by a request of its own, so over a thousand stood ahead of a fence every 300 ms.
And retries about doubled the admissions, though most were refused.

## The options

- **Keep `Do`, with a goroutine for each effect.** It is the least code, and took [five times the CPU](the-proxy-without-guesses.md#the-pipeline-stays).
- **Write every step as a state of a machine,** retries and give-ups too. That would have replaced well-tested code with timers, for steps that are rare.
- **Callbacks for the three usual steps, and a goroutine only for one that went wrong.** We chose this. `Do` parks its caller, and wakes it for the act and for the end.

A job is one allocation. Its requests are written into the batch's reused memory when they are sent. The effects of one second share a context.
A remote sink takes single calls, since the client gathers them itself. Each gets a goroutine, which is little beside the PostgreSQL or MCP call around it.

Only repeated calls are bounded. One bound for all calls would let a partition with no leader, or a flooding root, take it whole.

## What it gave

The machine was overloaded by other work throughout, so the CPU is high and only neighbours compare. `BenchmarkCommit` in `internal/server/front`, with scripted leaders, two alternating runs:

| batch | upstream | CPU µs before | after | allocations before; after | requests to a leader before; after |
|--:|---|--:|--:|--:|--:|
| 256 | batched | 12.7, 17.3 | 16.2, 15.4 | 22; 13 | 0.017; 0.016 |
| 256 | blocking | 26.9, 29.2 | 24.4, 26.9 | 26; 17 | 0.10; 0.10 |
| 16 | batched | 56, 74 | 55, 51 | 34; 21 | 0.23; 0.14 |
| 1 | batched | 611, 590 | 401, 441 | 107; 57 | 1.8; 0.5 |

Real clusters, with the two builds running at the same time on the same cores, one run each:

| all services external | CPU µs before | after |
|---|--:|--:|
| one client, 30,000 a second | 78 | 76 |
| 500 clients, 10,000 a second | 254 | 217 |

So the one road is as fast as the pipeline for large batches, and faster for small ones, which now share a request across clients.
A prototype of the batched checks alone cut an overloaded fleet's fence p99 from 6,114 ms to 1,331. The early refusal of retries was not measured by itself.

## Refusing a retry early

The heartbeat notes each job that has waited for the sink for a whole beat, and a retry with the same token, key and payload is refused at once. A quick effect never meets that table.
A retry of an effect that is acting still goes to the sink, since a resolver or a person may have settled it.

**We first answered `IN_PROGRESS`, and that was wrong.** The waiting job may be a replay of a settled key, and the independent check caught 14 such answers in 187,000.
The guard knows only that the sink has not answered, so it says `OUTCOME_UNKNOWN`.

## The proxy is still far from a plain one

`BenchmarkProxy` now runs [the standard library's proxy](../experiments/plainproxy/main.go) beside ours. The goal was 1.5 times its CPU. **It is missed:** with 1,024 callers ours took
2.2 to 2.8 times as much, in six pairs of runs. The machine was too busy to test the goals of 60,000 requests a second, and of 2 ms added at 10,000.

| where the proxy's nodes spend their CPU | share |
|---|--:|
| the HTTP server, the handler and the HTTP client | 53% |
| the partitions' rounds, and the peers' messages | 20% |
| the guard's batches, and the Sink API under them | 11% |
| Go's scheduler | 10% |

The plain proxy is about 40% of that, so the HTTP half alone nearly uses up the goal.

- **Letting thin batches wait 500 µs while 16 calls are unanswered** gave no clear gain: 2.17 and 2.42 times the plain proxy, against 2.43 and 2.20. It is not kept.
- **Our own HTTP client** was not tried again. It [saved a twentieth](the-proxy-without-guesses.md#nethttps-client) before.
