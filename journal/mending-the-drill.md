# Mending the drill

Before more work on speed, the instrument had to be right. It charged the product for waits that were not the product's, could not say why an
effect had failed, and offered less in an attack than its files said. Figures are single runs on 18 cores of a shared machine.

## The net wait

The net measures took off a slow upstream's call only if it began before the revoke was due. A call that began between the due time and the fence
counted in full, so two draws showed 410 and 825 ms where the product's own share was 52 and 53.

| option | verdict |
|---|---|
| Count from the end of the root's last slow call | No. A late fence lets more calls begin, and so would hide itself. |
| Take off only the length of a call that began later | Chosen. The time until it began is still the product's. |

A call that began after the acknowledgement is no obstacle. The summary always gives the gross figure beside the net one.

Two more waits were the generator's. An acknowledgement took the lock under which the table of live ranks was rebuilt. The table now stays valid when
a root leaves, since a sender that draws a vacant rank draws again, and so an operator takes no lock. And 64 fetches of certificates all waited for
the slowest roots, so there may now be 2,048. We did not measure these two changes by themselves.

## How busy a group is

A p99 moves with the host's speed. The share of time that a group's goroutine is awake says how near it is to full. It costs one more reading of the clock in each round.
It is wall time, so it includes waits for a core.

Reads of the store on that goroutine are harder to count, because background jobs use the same reader.

| option | verdict |
|---|---|
| A second reader for background jobs | No. A read through the wrong one is just what the metric is meant to catch. |
| The profiler's labels | No. A goroutine inherits them from the one that starts it. |
| The goroutine's id | Chosen, from a small library. If a release of Go breaks that, only the metric is wrong. |

The drill scrapes each node every 5 s, and the nodes take turns. To see whether that disturbs a run, both generators ran a 15 s cut of the storm on 0c5f1f9's nodes:

| generator | acknowledgement, certificate and live p99, ms | nodes' CPU for an effect | its own |
|---|---|--:|--:|
| 0c5f1f9's | 18.8, 20.6, 18.5 | 51.8 µs | 12.6 µs |
| this one | 15.5, 19.6, 20.3 | 52.7 µs | 12.2 µs |

## One generator for every release

`--program` has the other release's own `init` lay the cluster out. Files from this tree would give it this tree's version and defaults.
We expected the first build that ran the storm (8b56d60) to be out of reach. It lacks only `RebindBatch`, so it gets a call for each rebind.

The rolling upgrade is part of the drill, and is not recorded as a fault, because a fault excuses slow windows and obstructed revokes. Our first test upgraded the
authority first, and so never had a new sink under an old shard. It now runs in both orders, and restarts every node again after the version has risen.
At 150,000 effects a second, 39 nodes took 23 s, and none of 7.5 million effects failed. The live p99 was 270 ms in the worst window.

## Offering a true overload

Floods and overloads went through the Go client, which stopped sending for a root that was refused. They now use raw streams. An overload of 1.35 million effects a second:

| generator | sent each second | its lateness at p99, ms |
|---|--:|--:|
| Raw streams | 1,114,000 | 4,920 |
| And the nodes at a lower priority | 1,257,000 and 1,292,000 | 1,140 and 356 |
| And fewer waits for locks | 1,276,000 | 350 |
| Lower priority and huge pages; with fewer waits too | 1,314,000; 1,350,000 | 355; 139 |

The nodes had starved the generator: it got 4.8 cores, and took 6.0 once it had priority. With the client it had taken up to 14. The price is that the nodes also give way to anything
else on their cores, so only a run with an overload does this. The rest of the shortfall is calls that the nodes would not read, which the report counts.

A trace showed the senders blocked on locks for a fifth of their time. Removing most of those waits made no difference that one run can show. Each collection
marks for 0.3 to 0.5 s in an overload, and is the next suspect. So an overload's live waits still include some hundreds of milliseconds of the generator's, and the report says how many.

Huge pages for the generator lost. They helped in an overload, but in the storm they saved only 1.1 µs an effect, and its lateness rose from 1.9 to 4.3 ms.
To try them again, call the node's `useHugePages` after `paceCollector` has made its floor.

Hostile clients had ignored failed dials. Our first rule, that any failed dial fails the attack, was wrong: a full node resets a connection before the dial has returned.

## What set-up and the audit cost

In a profile of set-up the generator used under one core, and waited for the nodes. Over half of the audit of a mass revoke goes to opening certificates. The checker's own second reading of
each was 22% of it, and now uses the verifier's faster JSON library. Neither phase became measurably shorter for the storm.
