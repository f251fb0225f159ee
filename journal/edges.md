# Edges hold the callers' connections

**The problem.** Go has no priorities. With thousands of connections in a node, a fence waited behind their goroutines and their garbage ([a drill of a real fleet](a-drill-of-a-real-fleet.md)).
A prototype tied with event loops inside the nodes below capacity, and certified sooner in overload, because the kernel can favour one process over another. So callers now connect to a process of their own.

| question | chosen | rejected, and why |
|---|---|---|
| How are calls routed? | Through one Go client, with one attempt each | A second router would repeat the search for leaders |
| Which key does a forwarded call carry? | The caller's. That client has no key, so there is none to lend | A key of the edge's with the caller's name beside it would make nodes trust edges |
| How do the other methods pass? | One handler reads the schema | A method for each would be forgotten when the API grows |
| What map does a caller get? | One that is marked as an edge's, with the caller's own URL for every node | The URL alone fails behind a balancer that rewrites `Host`. The mark alone fails for older clients |
| Who completes a unary receipt? | The node, if the request has `whole_receipt` | The edge cannot know a settlement's digest. Nodes of version 5 ignore the field, so until version 6 an edge passes unary calls on one by one |
| When is an edge not ready? | When no node has answered for 2 s | If a group that is down counted, a balancer would drop every edge at once |
| Does a silent edge fail `status`? | No, only `edge status` | A script that runs `init` and starts only the nodes would break |

**Wrong guesses.** The guard seemed to complete every receipt, but its pipeline does not, and an embedded upstream's unary commits lost four fields until an older test caught it.
gRPC did not pass HAProxy at layer 7 with the configuration in the manual. Frames do, since they begin as an upgrade.

**What stays open.** A root's token does not name its services, so a shared edge cannot refuse the token of a root that also reaches an isolated service. The niceness of 5 was not compared with other values.

## A second reading

| found | cause | fix |
|---|---|---|
| A stopping edge cut a slow JSON commit after 2 s | Only net/http's connections got the edge's 65 s. Hot and framed ones had a node's 2 s, but a node has by then waited for its effects | One deadline for all (`TestAStoppingEdgeAnswersItsSlowCommits`) |
| A pipelined request was served after a reply had said `Connection: close`, which tells the caller that it was not | A hot connection gave its unread bytes to net/http, which a stopping node still runs | It drops them (`TestAStopAnswersTheHotCallsUnderWay`) |
| After the deployment guide, every proxied call at an edge got `UNAVAILABLE` | The credential was in the sink's private directory. Tests run all processes as one user, and the guide's check called a node | A group may read the file, and the check calls an edge |

These attempts on real processes found no wrong answer:

- 3,415 requests on 32 connections that mixed hot, chunked, proxied and keyed requests, pipelined and split at random. Each got its own answer, and no key was lent. Oversized payloads got `TOO_LARGE`.
- About 40,000 commits with one attempt each, while sinks were killed, paused and stopped seven times, and as many with nodes of 0.5.0. Every success was in the ledger, and of the failures only some with `OUTCOME_UNKNOWN` were.
- Requests that pause for 12 s in the head or the body, an idle connection, and a stop while all nodes are paused.
- All three steps of `rotate tls`, a renewed certificate file, and `edge add` and `edge remove` with bad arguments.

Two small differences stay. A hot connection that sends under four bytes of a request is closed within 10 s. With nodes of 0.5.0, a key that gRPC cannot carry gets `OUTCOME_UNKNOWN`, where `UNAUTHENTICATED` would be exact.
