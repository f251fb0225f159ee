# Services share a sink, on fixed trios

## The problem

Each service had three processes and one partition. Seven of nine drawn fleets failed effects, because the busiest service's one leader was full.
More partitions cured that only with one process on each machine. These are single runs of the storm at 6d30ab2, on six 8-core machines:

| layout | CPU for an effect, µs | certificate p99, ms |
|---|--:|--:|
| three processes for each service, one partition | 78 | 24 |
| the same, four partitions | 135 | 39 |
| colocated, two partitions | 72 | 29 |
| colocated, four | 89 | 39 |

[The prototype](roofline.md) agrees: 20 µs with a trio for each service, and 8 when services share their rounds. Only groups in one process can share a round.

## The options

- **Make `colocate` the default.** It needs no code. But the process that agents flood would then hold the keys that mint tokens, and a revoke's first step would wait for the sinks' collector.
- **One sink for all services, beside the authority.** We chose this. Whoever takes over a sink can sign for its services, and still cannot mint.
- **Keep the processes apart, and make rounds cheaper.** The floor of that is 15 µs, against 5 to 7. It remains as `isolated`.

## Trios

Replicas used to go to whichever nodes had the fewest. Now the sinks form fixed trios, and a trio has the same slots of every service.
Machines then get equal shares whatever the services' skew, and a node has two peers to share its rounds with. With three partitions on a trio, one node leads a slot's
partitions of all services, so a revoke's fences go to one node. That is reasoning, and was not measured against the old placement.

If the machines are no multiple of three, the last trio overlaps the first. Every machine then works, but one or two carry two trios.

## Why each service keeps a port

We first meant to list one URL for the process. But a call may leave out its service when the node hosts only one, and the manual's `curl` examples do.
A shared port cannot guess between a token's services, so those calls would have been refused. Each service has a client port that supplies its name.
The cluster map still has one URL for a node, so the SDKs keep one connection to it.

`cluster.json` has an entry for each service of a sink, under the node's real name. Names such as `payments-0` would have kept more scripts working, until one of them was given to `node replace`.

## What is isolated without being asked

`init` cannot see a service's code. It shares the handlers that the stock program has, and external services that need no handler. It isolates all else.
An atomic service with code of its own now gets one partition, however many nodes it has. Before, six nodes gave it two, and split its state in silence.
