# Every spawn stays packed, and takes the one path

## The problem

At 30,000 spawns a second, the authority took about 49 µs for each of the 60,000 effects that those stand for, against an estimated floor of 5. A spawn was decoded into messages, copied into a message for the shard and another for the log, decoded by reflection on three replicas, and answered in two more messages.
Each batch had a goroutine to take it, each request one that waited for the shard, and the answers a third.

## The options

| design | result | verdict |
|---|---|---|
| A second lane for *plain* spawns: one new child, of a parent at home, under a live root without layouts, stops or seals. Any other is sent again on the old path | The prototype went from 80 and 91 µs a spawn to 74 and 72 | Dropped. It had a second queue, a second reader of requests, and a second copy of the rules for a birth. A long-lived root, which has finished carriers, never qualified, and asked its shard twice. [The patch](../experiments/authority/plain-spawns.patch) |
| One packed form for every spawn, under the rules as they were | below | **kept** |
| Generated codecs for the shards' messages | within the noise, in the prototype | [Dropped](#generated-codecs) |

## The design

| step | before | now |
|---|---|---|
| reading | a goroutine for each batch, and a decoder that counted fields to bound its memory | The connection's reader walks the fields where they lie, if a worker's turn is free. It stops at the first bad child, so the count of fields is gone |
| checking | one MAC before the queue, and the rest after it | all at once, before the queue. A spawn with over four children, over 4 KiB or a scope still waits for its root's turn first |
| asking | a goroutine for each request | `relay.Start`, which needs a goroutine only to retry |
| the request and the entry | messages for each spawn and child | one field of bytes in each |
| the reply | a message for each spawn | a number for each child. A refusal, a child born elsewhere and a root with layouts get the message |
| answering | messages, and a courier | One goroutine for a round's replies mints the tokens into the encoded answers |

`planBirth` is still the only place that decides a birth, so stops, seals, suspensions and rebinds needed no new rule. To make its lookups cheap, the table of open manifests remembers the last one found.
The queue and its bounds are unchanged. The cost is that an excess spawn has all its MACs checked before it is refused, which takes about 3 µs more on a processor without [lanes](macs-in-lanes.md).

A request is packed once the cluster's version is 8, and an entry once its shard's is. Before that, both are converted to the old messages at the last step. Old entries become the same births when they are read.

## The gain

This is the CPU of the authority's three nodes in `experiments/authority/spawns.json`, on ten cores of an overloaded machine. The runs alternated, and none had a violation.

| µs a spawn | runs | median |
|---|---|--:|
| 0.7.0 | 99.3, 92.6, 89.1, 84.7, 90.0 | 90.0 |
| with lanes | 92.4, 90.8, 88.4, 91.0, 89.1 | 90.8 |
| with packed spawns too | 85.2, 82.4, 81.2, 82.0, 82.4 | 82.4 |

A certificate's median was 16 to 25 ms in all three builds, but for one run of 0.7.0 with 58. `BenchmarkSpawn` in `core/authority` went from 2.7 and 2.4 µs to 2.1 and 2.2, and from five allocations a spawn to under one.
`BenchmarkLateSpawn`, which is one refused spawn in a request of its own, got slower: from 12.2 and 12.2 µs to 13.6 and 14.6. It now also times the packing and the reading of the outcome.

**The floor is far off.** This is what a profile of the last run had, roughly:

| | share |
|---|--:|
| the log's writes and syncs, and the peers' connections | 26% |
| spawns without their tokens: reading, the queue, four visits to a manifest, and the writes to callers | 21% |
| the collector and Go's scheduler | 11% |
| tokens | 4% |
| decoding entries, and proposing them | 4% |
| certificates | 3% |
| the rest: Raft, the life of roots, feeds and the archive | 31% |

Most of that belongs to each round or each root, and not to each spawn. The largest single gain left is [one leader for all shards](one-leader-for-all-shards.md), which is not kept.

## A mistake

A birth under a parent's last resort has a *newest holder*, or none. A message decodes none as nil, and the packed reader as an empty slice, and the rule tested for nil.
So a parent whose new roots were all cut or suspended could not spawn at home, and its leader proposed the birth again without end. No test of the shard met that case. One script of the simulator did, and the shard now has a test of its own.

## Beside 0.7.0

One list of about 130 spawns went to 0.7.0 and to this program, on real processes with the same keys. It had rebound, suspended, stopped, finished and sealed parents, layouts, scopes, repeated names, the limits, and malformed and unknown fields.
Every id and token was the same, on a processor with lanes. Two refusals differ. A request with both a bad pattern and a service that its token lacks now gets `FORBIDDEN`, and got `INVALID`. One with 20,000 patterns gets `TOO_LARGE` in other words.
The node's HTTP door refuses malformed and unknown fields before the packed reader, so only the fuzz test compares that reader with the generated code.
In 5,385 spawns through a rolling upgrade and nine kills of authority nodes, no name got a second carrier or another token.

## Generated codecs

A prototype encoded the shards' entries, records and calls with generated code in place of reflection. Its runs took 54.8 and 49.6 µs a spawn, against 57.4 and 44.8 without it.
It adds about 60,000 generated lines, and a script that edits them to refuse unknown fields. Its decoders do not check UTF-8, so a bad string would be stored, and would fail later in whatever encodes it with the usual library.
Births were the one hot message, and they are packed now. [The patch](../experiments/authority/generated-codecs.patch) leaves out the generated files.
