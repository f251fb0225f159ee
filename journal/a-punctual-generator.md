# A drill of what users run, from a punctual generator

## Many clients, and the proxy

The drill sent everything from one client, which batched for the whole fleet, to upstreams embedded in the nodes. No fleet has one client, and most use the proxy.

With `clients`, each root belongs to one real client. A pool of raw streams would have been cheaper, and would have hidden what the client itself costs.
With 1,000 clients at six effects a second each, 44% of the generator's CPU went to the client's sweeps and to its probes of quiet nodes.

The wide draws take the number of clients from a logarithmic range. A uniform one would have almost never tried fewer than a hundred.
The new dice are thrown last, so a seed keeps its fleet and its storm. The draws that failed before are files in `workloads/draws`.

With `proxy_services`, the stand-in upstream serves HTTP on the same port, with the same record. The proxy's answer names no root, and its digest covers the whole request,
so the checker takes the root from the ledger and does not compare digests. Every other check stands.

At first the generator opened a connection for each waiting effect. After one stall it dialled faster than a node accepts, each request timed out and closed its connection,
and the rate fell from 15,000 a second to 500. A client now opens at most 2,048 to a proxy. On a starved machine, timeouts can still start that cycle.

## Why the generator was 15 s late

We expected the cause to be its share of the cores. It was one table. A draw tried 16 times for a live root, and then listed all live roots under a lock.
That list was stale as soon as any root was added. Draw 61008 revokes the busiest of 400,000 roots and never replaces them, so about two tries in three missed,
while successors joined 350 times a second. Listing took a third of the generator's CPU, and every sender waited for it.

The ranks' weights are now a tree of sums, which is changed in place. A draw takes the same time however many ranks are vacant, and has the same distribution.
An effect's own state is used again, and payments are made once for each size.

A 20 s cut of that draw at 40,000 effects a second, with both builds running at once on an overloaded machine, one run:

| | generator's CPU for an effect, µs | lateness p99, ms | failed effects |
|---|--:|--:|--:|
| before | 31.6 | 7,710 | 593 |
| after | 15.1 | 145 | 0 |

By the profiles, the tree is nearly all of that gain. What remains is mostly the client and gRPC, which users pay too.
