# Edges serve the proxies, as holders that the control group lists

## The problem

A proxied call keeps a connection and a goroutine in whichever process serves it. In the sink nodes, 30,000 offered calls a second on 8,000 connections left 1,540 served, and a certificate's p99 at 490 ms.
So the proxy belongs in the edges. But a proxy is not stateless. It has settings that `service set` promises to have replaced when it returns, a credential, every secret that any of the service's proxies has sent, and a lock file.
A node has all that from its peer links and its copy of the control state, and an edge has neither.

## Options

None of the losers was built, so there are no figures for them.

| option | result |
|---|---|
| Make the edge a node with no replicas | Surveys, notes and leases would all work as they are. But a peer that hosts a service may send its partitions operations with no token, and a dead edge would stop the cluster's version from rising, and observe mode from ending |
| Write the upstreams into each edge's file | `service add` would need a restart of every edge, and two files could disagree about an upstream |
| Send a digest of the settings with each admission | No change would wait for a dead edge. But calls would fail whenever edge and leader differ for a moment, in either direction, and every codec of the hot path would get a field |
| Let each node lease its settings to edges | A node that has restarted does not know its earlier leases, so every change would wait 10 s after any restart |
| **List each edge in the control state, and lease from the control group** | Chosen |

## The design

**The lease.** An edge polls the control group through an authority node, as nodes do, and uses an answer for 10 s from when it asked. The leader lists the edge before its first answer.
Each poll says which version is in force at the edge. `service set` returns once every listed edge has polled with the new version, or else after one lease.
An edge saves no settings, so a restart cannot go back to a version that it has confirmed leaving.

**An edge is listed by its lock file, and not by its name.** Edges behind a balancer are often copies of one directory. By name, one copy's confirmation would speak for a paused one.

**Removal needs no command.** The leader drops an edge that it has not heard for two leases, counted from its own election at the earliest. Every lease of that edge has ended by then, so a dropped edge needs no wait.
A poll that meets a proposed drop lists the edge again, and is answered only after that. `edge remove` revokes the edge's key, so that it cannot come back.

**The list is in the control state, and not in the map.** Agents fetch the map, and every start of an edge would have sent it to all of them again.

**Observe mode does not wait for edges.** An edge asks a node about each request without a token, as an MCP gateway does. So the rule in `model/observe.pml` is unchanged, and a dead edge cannot keep a service "not fully fenced".
A node's yes [expires after a second](bugs/proxy/request-outwaits-observe-mode.md), which the end of the mode waits out.
The price is one more call for each such request. Allowed calls and declarations also come from the node that admits.

**Offers and notes.** An edge keeps one poll open at each sink node. The answer has the node's proxies, and its questions: another proxy's secrets, or a credential file to try for `service set`.
An edge's own notes go to one node, which tells the other nodes and edges. An edge believes a node only about the services that the map gives it, or one isolated service's node could choose another's upstream.

**Resolvers stay on the nodes.** They have the same configuration, and no revoke should depend on which edges are up.

## A second reading

An edge that was paused or cut off [showed new secrets](bugs/secrets/stalled-edge-shows-new-secret.md), and [sent a request after observe mode had ended](bugs/proxy/request-outwaits-observe-mode.md). These attempts found nothing:

- Answers were cut after each of their bytes, with and without TLS, and none passed for whole. A connection still says "not sent" only before its first write.
- 400 agents sent calls of up to 2.7 s through an edge, with a resolver that says `finished`, and one sink node was paused for 5 s. None of 5,108 calls was voided before the revoke.
  The revoke voided the 217 that the API had not begun, and the certificate counted exactly the API's 5,292 orders.
- The suites with Meilisearch, Gitea, SeaweedFS, Stripe's mock and the official MCP client passed on the new connections.

`end-secrets` needs no wait for edges, since an edge that has missed it only masks more.

## What remains

- With a dead edge listed, `service set` takes 10 s, for the first 20 s after its death.
- An upstream on loopback is the edge's own loopback.
