# A record of calls through edges, held against the promises

**The question.** Edges, shared logs, stops of carriers, `RevokeAndCertify` and packed certificates were all new. Do [the promises](../docs/promises.md) still hold while processes fail under load?

## The method

A reader who wrote none of that code extended a recorder that uses only public packages and commands. It is not in the repository.
It runs three authority nodes, three sinks and three edges, with five services that share logs: two atomic, one embedded, one with raw permits and one proxied.
Three calls in four go through an edge, as JSON, gRPC, the Go client's frames or proxied requests. It records each call with its times and its answer, and what each upstream really did.
At the end it revokes everything, asks again until each key has a definite answer, and fetches every ledger and certificate.

| promise | what is checked |
|---|---|
| P1, P5 | No row and no upstream's act is later than the first acknowledgement that anyone saw, and none of those is withdrawn |
| P2 | Nothing is accepted more than a lease after the cut. The drill's probes check cut-off sinks directly |
| P3 | Each receipt and each upstream's act has its row, and each row has a call that may have made it |
| P4 | Each carrier with a token is placed once, with the ledger's counts. A settled one never acts again, and a final certificate keeps its bytes |
| P6 | A carrier or step that a live root holds is never told `REVOKED`, unless a stop may have reached it or an ancestor |
| P7 | A key has one act, one row and one answer, and a refusal that says "nothing happened" is true |
| A stop | Nothing of the set acts after the acknowledgement. Its certificate has exactly the descendants that were born under that root, but for those below a rebound one, with the ledger's counts |
| A finish | `finished` and `stopped` are in the root's certificate if they were confirmed in time, and only if someone asked |
| `RevokeAndCertify` | Each state comes once and before its certificate, and none is missing |
| Packed certificates | Each verifies, and `verify --json` gives the same carriers for 60 in each run. The product's verifier unpacks them, so that part is not independent |
| Others | Suspensions, scopes, blocks, the stop report, webhooks and the audit log |

It does not cover losses of power, wrong clocks, TLS, isolated services, upgrades, a new upstream or a restore. The drills below use TLS, and end with a restore.

## Every run of the recorder

All ran on a shared machine of 32 cores, whose load average was between 40 and 530. The faults' lengths are random, up to 12 s for an edge and 20 s for a node.

| run | build | load, s | faults | calls | rows | certificates of stops | violations |
|--:|---|--:|---|--:|--:|--:|--:|
| 1 | 40cdadf3 | 12 | none | 36,209 | 10,035 | 83 | 3 |
| 2 | 40cdadf3 | 45 | 14, of edges and whole hosts | 140,469 | 33,227 | 210 | 2 |
| 3 | 40cdadf3 | 60 | 30, drawn from all kinds | 131,634 | 30,055 | 173 | 0 |
| 4 | 40cdadf3 | 60 | 11, of sinks' processes and disks, with little memory and an archive | 182,686 | 48,780 | 364 | 4 |
| 5 | b7eeeab4 | 120 | 47, drawn from all kinds, with an archive | 313,663 | 62,345 | 197 | 1 |
| 6 | b7eeeab4 | 120 | 61, of edges, hosts and sinks, while services grow | 278,588 | 44,800 | 445 | 13 |
| 7 | with the fix | 60 | 23, drawn from all kinds | 102,088 | 16,995 | 197 | 0 |
| 8 | 693d445c, with the fix | 100 | 58, as in run 6 | 228,599 | 46,026 | 572 | 0 |

Only run 8 has stops by the command, 90 of them. Before it the recorder had left out `--yes`, and its stops all went through the API.

## What it found

**A spawn got `REVOKED`, and a later repeat of it succeeded.** `REVOKED` must mean that the call never happened. Nothing acted on old authority, since the repeat gave only dead tokens.
We read 10 of the 23 reports, and all had this cause. The others came from the same check.

A revoked parent must not get the token of a child that runs on, so its spawn is refused unless all the children have ended. But a revoke lets a step go just *after* its parent,
and in between the step looked like a child that runs on. That moment now gets `UNAVAILABLE`, or `OUTCOME_UNKNOWN` if the call itself entered the children. Passing the tokens on at once would also have worked,
but a retry gives nothing away. `TestASpawnOfAStepThatIsAboutToEndIsNotRefusedForGood` failed before the change. A repeat that names a child which really runs on still gets `REVOKED`, by design.

## The checker can fail

We changed the record of run 1 in 37 ways, one at a time, 8 of them about stops and finishes. The checker named the right promise each time.

We also built the product with two faults at once, and ran it for 25 s with 17 faults of processes and connections.

| planted in the product | reports |
|---|---|
| A sink ignores the stop of each root's second carrier | 178 effects after an acknowledgement, 452 by settled carriers, and 98 wrong counts |
| An edge calls a lost answer `UNAVAILABLE` | 19 effects and 5 revokes from calls that "did nothing", and others that follow from those |

## Every run of the drill

Each is `small/real-fleet.json`, at 1,000 effects a second, with these faults. None had a violation. All were late, so they prove nothing about speed.

| faults | build | failed effects | longest outage, ms |
|---|---|--:|--:|
| `small/edge-faults.json`: an edge killed, paused and cut off, and a host killed | 40cdadf3 | 0 | 471 |
| the same | b7eeeab4 | 191 | 1,352 |
| the same, on 8 cores of its own | b7eeeab4, with the fix | 0 | 471 |
| a host paused and cut off, and three reconnections | 40cdadf3 | 2 | 474 |
| the same | b7eeeab4 | 119 | 475 |
| all edges killed for 2 s, a host wiped, a host rolled back, and a reconnection | 40cdadf3 | 41 | 2,466 |
| `--isolate` with four services: two edges killed and cut off, a host killed, and a reconnection | 40cdadf3 | it did not start | |
| the same | b7eeeab4 | 0 | 601 |

The runs with 191 and 119 failures met a load average in the hundreds. The first failed effects from its first second, before any fault. We did not look into the second, or repeat it on cores of its own.

The drill took a cluster whose services are all isolated for one without edges. No edge passes on a spawn that reaches two isolated services, so the Go clients now send those to the nodes.
By our reading, a drill with `--cluster` against a mix of shared and isolated services still sends its spawns to the shared edges, which refuse them.

## Second losses, five replicas, repair, seals and moved rows

Another reader, who wrote none of these, extended the recorder to them. The checks above still apply, and a sealed carrier gets its bucket from its seal's certificate.
These checks are new:

- A majority confirms writes while the others are gone, and a node that may rejoin does so.
- A node on an old or empty disk, and the nodes that were down before it, confirm nothing while the others are paused.
- Each sealed carrier is in a seal, never acts after it, and is not in doubt. Its root counts the ledger's effects, and its name gives the first carrier.
- A replay under a live root has the upstream's whole answer.

`init` laid out every cluster but that of run 16 on loopback hosts, with a `manifestLimit` of 100. The archive's delay and repair's were both 2 s.
The disks were a tmpfs, and the load average was between 80 and 750.

| run | build | load, s | cluster and faults | calls | rows | reports |
|--:|---|--:|---|--:|--:|--:|
| 9 | 08ec78e5 | 45 | the store is taken away. No root had enough rows for a move | 25,392 | 8,150 | 0 |
| 10 | 08ec78e5 | 55 | second losses | 23,360 | 4,073 | 0 |
| 11 | 08ec78e5 | 130 | moves, with faults of the store, edges, processes and disks | 63,349 | 25,651 | 0 |
| 12 | 08ec78e5 | 130 | five replicas | 28,685 | 3,576 | 0 |
| 13 | 08ec78e5 | 130 | repair on four machines | 27,773 | 3,762 | 0 |
| 14 | 401f8a15 | 200 | repair and moves, with a second kill, and faults of the store and edges | 305,030 | 161,766 | 0 |
| 15 | 401f8a15 | 22 | second losses, on 8 cores of its own | 53,444 | 12,629 | 0 |
| 16 | 83b8fef1 | 100 | the earlier layout, with 51 faults of the earlier kinds | 186,919 | 39,325 | 13 |
| 17 | 83b8fef1 | 130 | second losses and moves, with faults of the store | 120,418 | 47,035 | 1 |
| 18 | 83b8fef1 | 40 | five replicas | 19,547 | 2,834 | 0 |
| 19 | a9067121 | 130 | as in run 17 | 289,156 | 132,913 | 0 |

No promise was broken. Both kinds of report were the recorder's own mistakes:

- **Run 16.** A carrier and its grandchild were both rebound to one root, and the carrier was then stopped. The grandchild ran on, as a rebound descendant should, and so did its children.
  The checker had expected those children in the stop. With that rule corrected, the same record passes.
- **Run 17.** Writes were confirmed while the only current sink was meant to be paused. Its log shows that it ran and led throughout.
  The shell that had started the run ended in that second, so the kernel probably resumed the orphaned processes. The recorder now checks that a pause has held.

| what | how we know that it happened |
|---|---|
| A second of three is killed | It rejoined 9 times of 9 with the first still down. The logs have "this disk is as the last run left it" |
| It returns on an older copy, or empty | 12 and 8 times, apart from the pause that did not hold. Nothing was confirmed while the current node was paused |
| Two of five are gone | 8 times, with 924 confirmed writes. A third that was killed rejoined 4 times, and 4 times nothing was confirmed beside its old or empty disk |
| One of five is gone, and a second loses its disk | It rejoined 3 times of 3. The logs have 16 passes |
| Repair | The logs have 75 repairs and 140 deleted replicas, around 19 nodes that were cut off, paused or killed, and returned |
| Quick failover | In run 15 the logs have a new leader 18, 26 and 38 ms after the kill. On crowded cores it took 63 ms to 2.4 s |
| Seals | 273 seals took 12,183 carriers, and 2,835 spawns of sealed names were answered under live roots |
| Moved rows | 4,105 replays under live roots got `UNAVAILABLE` for the archive. Afterwards 21,558 stamped and 13,586 plain replays, of rows at least as old, got their first answer |

A repair whose proposal ends as `OUTCOME_UNKNOWN` may take place without its line in the log, as one did in run 13.

### These checks can fail too

We changed good records: a lost effect and a forgotten revoke during a loss or a repair, a majority that does not serve, stale nodes that do, six faults of seals, and three of moved rows.
At first three trials passed unseen. Two showed that the sum of a sealed root's effects was not checked in amended or indeterminate certificates, and it now is.
The third removed seals at random, and now always removes one. All 94 trials, on five records, are now caught. They include the 37 earlier ones.

| planted in the product | reports |
|---|---|
| A replica joins once a majority has answered, whatever its disk | 87 confirmed acceptances and 71 upstream's effects not in the ledger, and 12 wrong counts in certificates |
| The authority forgets sealed names | 289 spawns that gave a name a second carrier |
| A sink does not look for moved rows, in the same build | 6,009 second rows for a key, and 3,013 second acts at an upstream |

Faults of repair, five replicas and failover were planted only in records. The runs did not cover repair with five replicas, S3, slow links or leader zones.
In runs 14 and 19 one bundle was too large for a node, so `verify` did not hold those roots' rows against their signed digests.
