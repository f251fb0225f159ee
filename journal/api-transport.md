# One set of handlers, two protocols, and batches on the hot paths

## The problem

People need to call the API with curl, and fleets need 150,000 effects a second at about 13 µs of CPU each over three replicas.
That leaves about 2 µs for the API. In the spikes a message cost 14 µs on a grpc-go stream, 57 on a Connect stream and 46 to 109 as a
unary call, so no way of sending one effect at a time fits. And every failure must carry its reason, since that is all that tells
"did nothing" from "may have happened".

## What was measured

`go test -run xxx -bench . -cpu 4 -count 3 ./internal/server/front`: the real front over loopback, before scripted leaders. The machine (32
cores, AMD EPYC) was shared, at a load of about 60, so compare rows rather than trusting one. CPU is the whole process's. The stream
rows include a client that encodes nothing, and the unary rows a whole client.

| way in | CPU µs for each call |
|---|--:|
| unary JSON | 165 to 180 |
| unary gRPC | 133 to 156 |
| stream, 1 in a batch | 15.8 to 17.7 |
| stream, 16 | 3.8 to 4.0 |
| stream, 256 | 2.3 to 2.5 |
| spawn stream, 256 single spawns | 3.6 to 4.0 |
| stream, 256, embedded external service (admit, check, act, settle) | 21.6 to 23.0 |

At 256, a quarter of the time checks tokens, a fifth decodes protobuf and a tenth encodes it. A hand-written codec could save part of
those three tenths, about half a microsecond, and was not built: the size of the batch matters far more.

One run on three real processes, with three shards and no other traffic: 561,000 single spawns a second, and 1.35 million in hundreds,
all as children of roots; 5,000 roots of 300 carriers revoked by label in 315 ms, and their index signed in 1.2 s. A revoke sent as one
of the three processes was paused took 585 to 625 ms.

## Choices

**grpc-go for gRPC, and Connect for JSON.** Connect alone serves both, but its streams cost four times as much. Package `rpc` registers
one gRPC service description with both, so no handler or adapter is written twice, and a new call is served both ways at once.

**A stream has one reader and one writer, and nothing for each effect.** A batch becomes one call to each partition. The leader's
callback only queues the reply; the writer decodes it, so a partition's goroutine does none of the front's work.

**Single operations share calls.** Unary calls and embedded external effects go at once while fewer than two calls to the partition
are out, and otherwise gather for at most 0.5 ms. Under load that is 0.03 calls for each external effect, in place of three.

**An external effect has a goroutine**, because an upstream is blocking code. Growing new stacks was 12% of the profile. Reusing idle
goroutines went from 20.7, 26.4 and 27.8 µs to 16.9, 20.8 and 24.8, in alternating runs (commit 17db887 has the version without).
Dropping the timer of each effect gave 15.3, 21.6 and 21.9, which is within the noise, so the timeout stays. The rest is spread over
three parks and wake-ups and 50 allocations. This path cost ten times the atomic one in the front. [Later work](hot-path.md) shared the timers, and decodes commits by hand.

**The front retries only what has one answer.** A repeated cut, spawn or rebind gives the same result. A repeated commit would say
`replayed` to a caller that sent it once, so commits are sent once. After a lost answer, a later "overloaded" is reported as
`OUTCOME_UNKNOWN`, because the first attempt may have landed.

## What went wrong first

- An interceptor cannot give every failure a reason. grpc-go answers a message that it cannot decode before any handler sees it, so the
  codec now hides the error and the handler raises it. Connect refuses a wrong method, content type or timeout header by itself, so those
  are checked before it. One gap is left: a gRPC message past 32 MiB.
- Connect's JSON codec is replaced, so that a misspelt `dryRun` is an error and not a real revoke.
- The first benchmark of external effects had leaders that answered instantly. Nothing then shares a call, and it reported 98 allocations
  for each effect in place of 51.
- Attempts first timed out after 0.5 s, to get past a paused leader. The replication layer notices a silent leader by probing it, so
  short timeouts would only have repeated work at a slow one. They now start at 1 s and double.
- An oversized batch was refused call by call, which let a small message of empty calls demand a huge reply. It now ends the stream.
