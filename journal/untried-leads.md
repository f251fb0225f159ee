# Leads that nobody has tried

Testers of release 0.7.0 read these in the code, or saw them once, and made no script. So none is known to be a bug, and a later fix may have ended any of them.

## The core

- A carrier gets `SUSPENDED`, and not `REVOKED`, just after it has ended: 4 times. In the one that was traced it was a step at a suspended service, and lasted under 30 ms. The acknowledgement does not wait for the feed's `Ended`.
- A rebind does not name a sealed step in `stepsLeftBehind`.
- A step's spawn that `shareRoots` refuses with `TOO_LARGE` has already taken a place in the newest root, for good.
- `ListBlocks` shows a block that only some shards have as standing, and nothing completes it if the caller gives up.
- A block's retry after an `Unblock` succeeds although no block stands (`blockAndMatch`).
- `relay.Call.Qualify` passes a final refusal after an uncertain attempt. A late first attempt of a `Rebind` or `CreateRoot` could land after `TOO_LARGE` or a block's `FORBIDDEN`.
- A rebind gets `IN_PROGRESS` while the store is down, if one of the carrier's ended steps was born under a root that is archived (`bringSteps`).
- Roots expire while only the control group is down and renewals get `STALE_VIEW`. The shard's clock stops only for suspicion.
- `RevokeCarrier` takes a blank reason, and `shorten` drops `Stop`.
- A new edge before 0.6.0 nodes accepts `ResumeServices` with `suspension`, and the node ignores the condition. New nodes at version 6 refuse it. `Unblock` with `revision` was not tried.
- `Resume` with exact epochs and another key's request id gets `KEY_REUSED`. docs/api.md exempts exact epochs, in the table of a revoke's fields.
- `mayHaveSpared` is asked only while the stop's root is live, so the warning for a 0.6.0 rebind goes while that root's revoke is pending.
- `Vouch` has no `changeId`, although docs/api.md exempts only `CreateKey`.
- Python and TypeScript renewals lose their order at a 0.6.0 edge, even at version 7.
- A late `SetService` runs `holdUnused` and `endHold` before its id is looked up.
- authority-0 was replaced by authority-3, authority-2 died, and authority-1 started empty. After 8 s its vouch was refused with "reaches no other node of the authority", though authority-3 ran. 8 s later one passed that also named the removed authority-0 in `--stopped`. Seen once.
- By reading, `removeOrphans` deletes a neighbor's keepsake while its data directory is away, so that a snapshot which is then put back goes unnoticed without a reboot.
- By reading, a forked node in a crash loop can make a sound member exit at its start (`stopsBeforeJoining`).
- Not tried: cut links and pauses during moves, shared logs, more than 128 reigns, and reigns after a restore.
- In the colocated layout with five replicas, the independent check saw no repair in 30 s, three times (`-repairs 1 -seed 3`).
- `hearEdge` and `joinEdge` believe a named holder, so one edge's key could confirm a change of settings for another.

## The operator's tools

- `ParseRows` drops its lists' notes and unread lines, so a sorted export silently loses the rows above its header.
- **Seen once:** a restore in the middle of a move, with both places named, lacked 500 confirmed rows from after the time that it printed. It takes one place whole, and does not say whether the other has later history of some group.
- A printed `service set` with a hidden part is a comment, but the `service declare` after it is not. Pasted, it declares for the description's upstream.
- An `init --restore-from` that is killed between the claim and cluster.json cannot be run again in that directory.
- `shorten` in internal/server/authorityapi/revoke.go drops `Suspension` and `Stop`, so a large pending `suspend` would call suspended roots "not known to be stopped".
- **Seen once:** `revoke --carrier` of a carrier that never existed exits 0 once its root is a tombstone.
- `restore` is an actor without brackets, so a key might have that name.
- One malformed key beside good ones in an issuer's set (RSA with only `x5c`) keeps `status` at 3, and a forged token at UNAVAILABLE for all of 7 s. 0.6.0: healthy, and UNAUTHENTICATED. Good tokens and signals work. Perhaps meant.
- `set-address --offline` on a stopped `dev` directory exits 1 (no cluster.json), yet has moved the node. 0.6.0 too.
- `service add --shared` straight after `rotate signing add` waited over 60 s, saying "restart it". Not compared with 0.6.0.
- After a restore into a new place, `archive check` exits 3 for the claimed old places. Not compared with 0.6.0.
- A revoke's saved set goes by the cluster's id alone, so the original takes up a copy's set from the same `--out`. It exits 1 and says so. Try a set that the copy left pending.
- `askNodes` asks at the map's URLs, so after an unfinished offline move a running cluster looks stopped.
- `checkPlanIfUp` takes a refusal for another moveId as "the cluster is down", and skips the checks of an old copy.
- `ListAuditEvents` masks old details, but a reason that 0.6.0 stored may still show a JWT in revocations and incidents.

## The proxy and edges

- Polls that get 202 are slower: 5,000 of one job took 78 s, against 15 s at 0.6.0. Each read lists the root's open permits, which now include the polls. After 300 such polls the proxy polled that job 116 times in 20 s, against 34.
- `checkHosts` ignores ports, and takes all settings without a file for one credential. A former host may so get the password in the URL, as the resolver.
- A proxy of 0.6.0 takes a file with `send_to` for malformed, which matters midway through an upgrade and at a rollback.
- A token with no `expires_in` is forgotten after an hour and 8 renewals, and no guess masks it any more.
- `fingerprintOfClient` uses the present upstream for a former upstream's token.
- An unmarked header that differs between nodes is now told to all, and withholds answers at each.
- A finding at a proxy that lacks news keeps no answer, for good.
- `adoptOffers` filters by `lacksFile` before silence, so a dead node's settings stay in force if only its credential file is on the edge's machine.
- A proxy that is rebuilt during a call may no longer tell that call's handler of new secrets to mask.
- With STALE_VIEW at one service, a Go client changes edges each second, so its `Once` calls to other services may meet a cut-off edge.
- An edge's expired certificate from the cluster's CA is `unverified` too, with advice that cannot help.
- A pause of over 5 s dismisses callers on waking, although the edge is sound.

## Clients and connectors

- A `pgguard` transaction that is given to another cluster's guard is recorded under its own DB's cluster. `Prune` may then delete its row while the permit is open, and a resolver would void a committed attempt.
- Python's and TypeScript's attempts get at most 8 s, where Go allows a bundle 20 ms more for each epoch.
- A Go run's calls share one watch. A local activity that waits for a suspended service may keep a child's start waiting for up to 9 minutes after its root's resume.
- An activity that a root's suspension refused goes on waiting while all its token's services are suspended, even if it calls none.
- A worker with a refused key spawns an "asked" carrier for each question. Once the manifest is full, TOO_LARGE counts as "not revoked".
- A Go run that cancelled by id under 0.6.0 keeps DefaultVersion, so its later cancellations and panics are unchecked.
- If ListServiceSuspensions is slow or unavailable for one partition, it holds every wait of the worker.

## The adapters

- An OpenAI state that a process without the adapter approves and saves again should lose its field `rootfence`, and then escape a stop.
- Parallel sub-agents of a job's agent are numbered by arrival, so a retry may swap a stopped one's carrier.
- Two wrapped functions that one node calls share their keys (Python).
- An OpenAI job with a session that fails after its agent's turn was saved has a longer `history` in the retry, and so new keys.
- The TypeScript guard sees no `Retry-After` in a `Headers` of another class, such as node-fetch's.
- With two Celery applications, a chain of only plain tasks should get a carrier that nobody finishes.

## The latest fixes

These come from reading, unless they say otherwise.

- Of 4,800 random LangGraph graphs with questions, 229 took another question's answer, and were not reduced. Plain LangGraph does that about four times as often, but one such graph in TypeScript is right without the adapter.
- After an answer without an id, `invoke(None)` gives that answer to a subgraph's next question. Plain LangGraph does the same, and a crash's recovery is the same call.
- A repeated rehearsal was seen to accept a copy that lacked some objects. While the control group waits, `revoke A B --epoch 1` was seen to revoke A although B was unknown.
- Of 250 random sequences of River's inserts, stops and rebinds, 34 acted twice. Nine were read, and were a known bug or acts under different roots.
- After a kill and a restart with 40,000 roots, one authority node once never answered. Its log was lost, and 26 more restarts did not show it.
- An agent's `Finish` may replace the reason of a kept revoke. A key whose revoke is kept may still pin request ids and read `status`.
- An auditor's `revoke ROOT --dry-run` was seen to get `FORBIDDEN` in a directory with a revoke that was sent during a wait for the archive. Of two commands with one `--out`, one may remove the record that the other has resumed.
- A killed rehearsal with `--older-point` is told to repeat its command, which cannot work while the cluster runs. A repeat without the flag may drop the warning of the point that was passed over.
- A River `InsertTx` that is committed despite `KEY_REUSED` may leave its heir in the row.
- An API key that is cut to 64 characters, or a token whose `~` is escaped twice, may pass the screen of keys and names.
- An OAuth token that lives for a second may expire before its first use.
- `errDenied` advises `--job-never`, which may not apply after a 202.
- `checkOwner` in the MCP gateway may let a stopped carrier read or cancel a rebound sibling's task. A sibling's lasting helper may keep a stopped carrier's thread alive for good.
- A stop that is completed over an hour after its partial stop may fall into another incident. After a restore, a partial stop's bundle lacked the untraced descendant.
- With the store down, the stop of a carrier that once had a forced and archived root got `OUTCOME_UNKNOWN`, where 0.6.0 said `FORCED`.
- Midway through an upgrade, the check for room on a spare may count no reserve. A voter whose syncs take over 1.5 s may stop an election.
- A shard that is still down 5 s after a wait for the archive has ended can renew a view just before its kept cut arrives. A kept revoke of a root's newest epoch was once not made, on a crowded machine.
- A node that is cut off when the cluster's first OAuth token is fetched does not withhold that token.
- A restore in the middle of a move of the archive once dropped rows that were at the `--also-from` place. It reported the loss, with the wrong reason.
- A rebound carrier that had just been stopped got `SUSPENDED` in place of `REVOKED` three times, once for 2 s.
- After a restore, a repeated stop names either the root's revoke or the stop, if that root was archived below version 7. Restored state can include an effect from after "known until" whose row no export has.
- Two threads that were seeded outside a run, with unwrapped nodes and one run name, once lost a write.
- With the store down and a limited key, the console's lists of roots were still loading after 2 s.
- The record of clients' calls has lacked lost unsynced writes, wrong clocks, limited keys, a proxy without a resolver, and S3.
- Two stdio gateways of one service count failed reads' spares apart, so together they could fill a root's limit. A keyed stream with no body outlasts its agent unless it is `text/event-stream`.
- A Temporal run that closes late drops a request to cancel, and signals beyond 1.5 MB. A next run in the other language, or on a worker of 0.6.0, gets no handed signals.
- A restored cluster gives out lost epochs and carriers' ids again, so its ledgers can have a row from each generation for one id and key.
- One workflow's new steps can fill a root to twice its limit, which may leave no room for another workflow's.
- Short secrets share one fingerprint, so the limit of 128 does not bound them, and any short `public =` line may hide the loss of one. A limited key may learn from `Reauthorize` that a root reaches an isolated service.
- A unique River job of a kind in `OnlyAct` that was stopped after its `Act` once ended as completed, without its follow-up.
- An accepted loss that 0.6.0 recorded has no list of the backup's packs, so one that is away for a moment counts as lost until the second `--accept-loss`. `kubernetes keep` does not finish a restore that was killed.
- A `+` in another service's token makes a space count as part of a secret, which may hold back a stream's last words.
- A limited key's stop of a carrier whose holder a restore has lost may be refused. The list of a backup's packs in `accepted-loss.json` has no bound.
- If the cluster still waits for the archive, or waits again, `--afresh` drops the record of a revoke that was sent during a wait without its epoch.
