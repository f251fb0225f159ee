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
| A stop | Nothing of the set acts after the acknowledgement. Its certificate has exactly the descendants that were born under that root, with the ledger's counts |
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
