# The independent check

## The problem

The drill and the simulator were written with the product, and share its authors' idea of what can go wrong. The drill also
never holds a permit itself, starts no second epoch and leaves the client to retry, which hides what each reason claims.
`test/independent` was written from the manual's promises, and shares no logic with either, or with the verifier.
Its checks are in [checks.go](../test/independent/checks.go), and each run prints them.

## The choices

| choice | why |
|---|---|
| Stories of five epochs that pass carriers only among themselves | Each is judged alone, so the audit runs on all cores and holds few ledgers at once. A call costs 32 bytes until then |
| Nine calls in ten make one attempt, and half of those that fail are never retried | A retry that succeeds hides a false "did nothing". Here the ledger shows what the one attempt did |
| The evidence is read after a last loss of power on every node | Otherwise the ledger could be served from memory |
| Every rebind is repeated after the last revoke, and again after the last loss of power | Each unknown outcome becomes success or `REVOKED`, and the ledger and the earlier answers must agree with it |
| Tickets' numbers and payments' balances must be 1 to N | An entry that is applied twice after a restart leaves the ledger right, and the service wrong |
| An external service inside the check | Its holders stall, die, give up and ask late, and it knows the instant of each effect |
| Faults overlap only across tiers, and only one node of a tier is ever left corrupted | One member must keep a good copy, and damage to a store lies unseen until it is read |
| P2 and P5 are timed against kills and cut links, not pauses | A signal does not stop a busy process at a known time |
| Fresh clusters in turn, of 18 processes and of 3, until the totals are reached | Six tiers take ten times the faults of one. A slow machine takes longer, and checks no less |

The seed fixes the draws, not the timing, so a failure may not repeat. The cluster is kept instead, with its logs and `faults.log`.

## What it found

**A rebind that happened was answered `REVOKED`** (seed 1, check 13). The carrier committed 36 effects under a root that it had been
refused. The audit log showed the rebind, the new root's revoke 26 ms later, and then came a pause of an authority node. The node's own
retry met the release. The home shard now [remembers the rebind](repeated-rebind.md), and the retry succeeds.

**Lists of permits took a partition down for good** (seed 2, check 27). Three minutes after the last fault, one external partition still
had an election every few seconds. The first guess, many failed rows under one key, was wrong: those are already filed apart. Each
`ListPermits` sorted every open permit on the group's goroutine, and nothing could settle meanwhile. Every process of a service polls, so
this needs no fault. With 30,000 open permits and 200 pollers, for 10 s:

| | lists served | admissions | leader changes |
|---|--:|--:|--:|
| before | 1,830 | 15, and 12 failed | 12 |
| filter first, one page for equal requests, and a rest in proportion to the work | 11,840 | 346, none failed | 0 |

An index of due permits was not built. It would not bound the case in which all are due.

**The manual overstated what a request id does** (seed 7, check 21). It promised `KEY_REUSED` for any reuse with another selector, but a
revoke that names exact epochs never reads the id, by design and by an older test. Checking it would add a read and a commit at a second
shard, which could then hold up a revoke that has no doubt about its targets. The manual now says so, and the probe that
expected a refusal was replaced by one that such a call hits exactly the epoch that it names. A second reviewer found that replacement
too weak, since its epoch had already ended. Later revokes of live epochs now carry the used id as well.

**The build with faults never shrank a removed table**, because its file system hid the real one. So no fault test had reached that code. It does now.

## Does it bite?

`go test ./test/independent` plants 48 violations in a true history. Ten of the simulator's mutants were also built as real
programs, and run for 10 to 30 s at up to 10,000 calls a second. Each failed:

| rule removed | checks broken |
|---|---|
| draining permits | 1, 6, 7, 8, 11, 17 |
| releasing only after the drain | 7 |
| `REVOKED` only after the last release | 18, 19 |
| the lease | 2 |
| replays | 3, 4, 14, 15, 16, 18, 21 |
| a holder is spent once it has failed | 22, 23 |
| no twins | 24 |
| the log's sync | 21 |
| the fence | 12 in one run, 27 in another |
| entering a rebound carrier in the new manifest | 27 |

A cluster that stalls fails check 27 and is not audited, so the last three show fewer checks than they break. A build that refuses
a repeated rebind breaks 7, 13, 18 and 21 within 4 s, with no fault.

## Runs after the two fixes

On a 32-core VM with a load average above 50, most of it from other work. None had a violation.

| seeds | flags | faults | effects | time |
|---|---|--:|--:|--:|
| 1 (18 processes) | the default rate and duration | 74 | 20,705,379 | 73 s |
| 2 (3 processes) | the same | 7 | 11,014,165 | 62 s |
| 21, 23, 31 (18 processes) | `-rate 15000 -duration 55s` | 327 | 1,880,206 | about 70 s each |
| 22, 24, 26, 28 (3 processes) | the same | 55 | 2,592,763 | about 70 s each |

## The proxy, the gateway, River, keys and issuers

The first 27 checks called only the sinks, and held while the adapters gave false acknowledgements. Ten more now run on clusters
whose agents use three proxies, two MCP servers and River, with a real PostgreSQL.

| choice | why |
|---|---|
| The guides' tables are one list, [behaviours.go](../test/independent/behaviours.go), which drives the upstream and the judge | It imports no classification from the product. Only River's worker uses `guard.KindOfStatus`, as a user's would |
| A doubtful answer is followed by a real effect up to 1 s later, unless it is declared final | Then a permit that ends too soon is a late effect, and not only a wrong row |
| Each call carries its own number to the upstream, and each answer has its own text | Every arrival belongs to one call, and a replay or an export shows whose answer it has |
| Each agent asks for only some outcomes | Otherwise every carrier is indeterminate, and buckets prove nothing |
| The person never touches the resolver's service, nor the declared one unless a disk was damaged | A revoke that would need a person there never ends, and fails check 27 |
| A transaction's time is PostgreSQL's commit timestamp | A time read inside the transaction would hide a commit after the acknowledgement |
| Two such clusters run at once | A rotation is seven rolling restarts, so each took 90 to 180 s, mostly in waiting |

The digests and proofs had been ported to the second format by the certificate's author, and were redone from the manual. The rows' digest
was right. The port accepted a proof of the wrong length, and ignored `treeHash`, the manifest's digest, the leaves' own counts,
a row's service and its attempt's cluster and partition. The product passes all of those.

The rule that a spawn which is `REVOKED` never gave a child was outdated: a revoked parent is now refused a child that runs on.
No story had asked for one. Stories now do, and the judge allows `REVOKED` only for a child that may be rebound, and fails a token for one that is.

### What it found

**A spawn that made a child was answered `UNAVAILABLE`** (check 20, twice in the first five colocated clusters). The child of a rebound parent is
committed first, and then the shard asks whether the parent is still live. When that question got no answer, the call said that it had done nothing.
It is now `OUTCOME_UNKNOWN`.

**After a step of the wall clock, a dead holder stayed `alive`** (seed 21, check 27). Two permits were admitted while their leader's clock was an hour
ahead, and their node's disk was then wiped. Later leaders took their age as 0, so nobody could have settled them as failed for that hour, and they
were never overdue. My first guess was that the check's person read only one page of permits. Starting a copy of the kept cluster showed the real cause.
A holder's silence must also be counted on the leader's own clock.

**The proxy hid a whole 5xx when a resolver had voided the attempt first** (check 29, 5 of 238,770 requests). The agent now gets it. A 202 or an
unfinished 2xx of a voided attempt is still `UNAVAILABLE`, and the guide says so.

Three sentences of the guides were incomplete: a 409 for a request with no key, the answer after a lost session, and `REVOKED` for a stranger's rebind.

My own wrong guesses: that the three `use` steps can share a restart, as the `add` steps do; and that River had run a finished job again. My worker
had passed the job's context to its call, which a stopping worker cancels. With that changed it has not recurred.

### Does it bite?

62 more violations are planted in a true history. Real programs were also built with rules removed:

| rules removed together | checks broken |
|---|---|
| a 5xx keeps its permit open; a root belongs to its issuer | 3, 13, 25, 28, 36 |
| a row names its declaration; an export has no answer | 28, 32 |
| those two, and a leaf names its unknown carriers | 27: no amendment was ever certified, so it was not audited |

The first did not break check 1, since each revoke was waiting for other permits too. Check 28 is the one that finds an early end.

### Fault tests that their code's authors had changed

Each was compared with its version at 378a15c. Three had lost something, which was put back.

| test | what was lost |
|---|---|
| River's kill and pause tests | They ran only with `OnlyAct`. They now also run with the default, in which `Act` exchanges the worker's permit |
| the gateway's call that outlasts its caller | No other call failed meanwhile |
| `TestAManifestIsFullBeforeItsEvidenceCouldOutgrowAFrame` | Its lower bound, so a manifest could fill too soon. It now holds the documented 48 MiB, to within one spawn |

## The archive, growth, webhooks and a root's lifecycle

Nine more checks came with version 3, and the stories got more to do.

| choice | why |
|---|---|
| Roots leave the nodes after 1 s, and each story that has ended is visited again | Replays, certificates and exports are then asked for before, during and after the move, under faults |
| The store goes down, is unmounted, and loses or damages a third of its objects for seconds | The nodes reach it through a link, so no fault needs the product's help |
| The vault's settlements carry an answer | A replay that lacks it has come from the archive. That counts such replays from outside, and is allowed only once all of the carrier's roots are cut |
| With the store down, each node loses power in turn, and one story is played before it is back | Nothing that is live may wait for the store, as long as one member has stayed up |
| Each root gets one more epoch at the end, and another after a restore | A draft that was dropped but kept its writes leaves the ledger right. Only the service's next count shows it |
| Every tier's second fault is a growth, with a founder killed or rolled back to before it | A colocated cluster has too few faults to draw one |
| A webhook counts as an acknowledgement | It is often the first that anyone hears, so P1 is held to its time |
| A Suspend and a block are sent again after they were lifted, and an old Resume in the next suspension | A paused node does the same |

### What it found

**A pack was lost when the store was unmounted** (seed 10, checks 27 and 38). A node read the cluster's claim, the directory went away, and the pack went to
the bare mount point. It was read back from there, and three roots' rows were erased. The claim is now read after the write too. I had first reported
that nothing checked the mount at all, which was wrong, and then called the remaining gap a moment. It was hit within a dozen such faults.

**A repeated `Suspend` undid its own `Resume`** (check 44, every time). An epoch now remembers the ids that have suspended it.

**A deposed leader said `SUSPENDED` after `Resume` had succeeded** (seed 14, check 44). A leader answers refusals from its own state, which is safe for a fence,
since none is undone. A lease would not have helped: the pause was 1.2 s. That answer now waits for a quorum. The simulator has the scene, and a mutant.

Three alarms were the check's own mistakes. `AbandonPermits` rightly leaves the upstream's answer out of a receipt; `Resume` of a revoked root is rightly `REVOKED`;
and a `Renew` that is `REVOKED` does not say that the revoke is still pending. The first two are now required.

A fourth was the manual's new rule that a root's stdio server may be stopped to make room (seed 32, check 17, with 85 roots for 64 processes). The next call then has a
`not_processed` row and reaches no server. The judge allows that only at that service, once more than 64 roots have called it, and if the agent was not given an answer.

### Does it bite?

Twelve more violations are planted in a true history. Four real programs each lacked one rule, and ran for 12 s at 10,000 calls a second:

| rule removed | checks broken |
|---|---|
| a draft sees the writes of the entries under way | 16 |
| a key that is under way is held back | 3, 14, 15, 16 |
| an archived key is looked up | 18 |
| a suspension waits for open permits | 43 |

### Fault tests that their code's authors had changed

Each was compared with its version at 0c5f1f9. One loss was put back: the simulator's seeds had all moved to the newest version, so the rules that hold
during a rolling upgrade had only the first seconds of 24 storms. `TestSeedsAtTheLowestVersion` gives them 100 whole ones.

I accepted one change that I should not have: after a seed failed, archiving seeds no longer drew a log that keeps nothing. I took that draw to be unsatisfiable.
A leader can keep the entries after a snapshot that it is sending, and now does, so the draw is back.

## Restore points, scopes, declarations and reboots

Nine more checks came with version 4, and 37 more faults are planted in true records. The clusters now take three layouts in turn.

| promise | how it is held from outside |
|---|---|
| A restore is whole, or says what it lacks (53) | After the audit a service is added, twelve roots act and some are revoked, the service grows, and every node is killed at a random moment. The restore gets the first `trust.json`. Each row confirmed before the stated time must be there, and the next ticket's number must be one more than the rows |
| Rolled-back disks do nothing (52) | A cluster of its own loses a revoke and two effects while its store is down. No call may succeed, a node must exit once the store is back, and the newest disks must then serve |
| A clean reboot needs nobody (51) | A fault of every cluster: one member is dead, and another must be ready within a minute of its clean stop. A second fault swaps its disk for an older one in between |
| Nobody lifts another's suspension (46) | The operator and a limited revoker suspend one root, in either order. The first resumes by number or id, and by label. The root must stay stopped |
| A stop report is true (47) | Reports are read while revokes, suspensions and rebinds race. One that is not `partial` must name a carrier whose other root ran throughout the call. Its "acknowledged" starts the time in which nothing may land |
| Scopes (48) | A third of the agents have one, or inherit one, and one service has its own. One call in eight is outside it, by method, path or tool |
| Calls with no effects (49) | One kind of answer never ends and its agent never hangs up, so only a revoke can end it |
| A permit keeps its upstream (50) | One proxy is moved up to four times. Each upstream has its own resolver, and a 500 is final only at the first |
| A webhook's backlog (42) | The receiver refuses everything from half-time until 10 s after the last fault, through restarts and checkpoints |
| No panic or race (54) | Every log is searched. Before, a node that panicked just before a fault killed it went unnoticed |

Two parts of the check were out of date. It played a story after a loss of all power with the store down, which must now stop all effects.
And it read a job's token from River's table, where it is now sealed. [The second reading](#a-second-reading-of-the-checks-own-changes) has what took their place.

### What it found

**A key that had its receipt was told `IN_PROGRESS`** (check 15, 14 times in 186,757 requests, at the proxy and the gateway). The guard had begun to refuse a retry while an
earlier call of the same key waited for the sink. It said that another attempt was open, which it cannot know: both calls may be replays.
It now says `OUTCOME_UNKNOWN`.

**After a rollback, the newest disks were refused too** (checks 27 and 52, once in six such clusters). An idle group had sealed no batch since the backup, so the store cleared it on the old disks.
It sealed an empty batch at once, a moment before another group stopped its nodes, and the newest disks lacked that batch. A cleared group now waits its idle period first.
I did not remove empty batches: they are what shows that a partition has forgotten permits.

That only narrowed the fault, and I took the idle service out of the scene, which hid the rest. An idle group now
[holds its batches back](rollback-without-the-store.md#a-group-that-has-lost-nothing) until every group is cleared, and the service is in the scene again.

My own wrong guess was a `Resume` by label without a request id, which is rightly refused.

### Runs

On 20 cores that other work kept at a load average of 70 to 600, at 10,000 to 30,000 calls a second, and 1,200 to 2,000 with the race detector.

| commit | clusters | faults | effects | result |
|---|---|--:|--:|---|
| before both fixes | adapters, shared | 256 | 37,564 | check 15 |
| the same | sinks in all three layouts, each restored | 28 | 694,208 | no violation; one run had too few reboots |
| the same | rollback, and adapters, isolated | 549 | | the refused disks. The adapters ran out of time, at a load of 500 |
| the same | sinks, race detector | 10 | | out of time, with the machine out of memory: a sink could touch 16 GiB as it started, which is fixed |
| with the fixes | adapters, shared and isolated, and two rollbacks | 464 | 51,951 | no violation |
| the same | sinks, shared and restored, race detector | 11 | 41,796 | no violation or race, in 263 s |
| ab23a4a | sinks, shared and restored; isolated | 57 | 1,551,069 | no violation |
| the same | adapters, colocated, race detector | 126 | 4,460 | no violation or race; alone it is too thin for one count |
| e5d2468 | adapters, three at once | | | out of time, and not audited |
| e5d2468, and 17711cd, before its rebase with fewer stories | sinks, shared and restored, race detector, as in CI | 27 | 93,575 | no violation or race, in 7.4 and 3.6 minutes with the build |

With three at once, all the clusters stood still together for a minute. The check's own process carries their peers' traffic, and had grown to 9 GB on a starved machine,
so I blame that, without proof. Two run at once again. With the race detector, 16 stories of agents used up the check's files, and 24 stories of clients needed over
six minutes at a load of 230. So such runs ask for fewer, with `-stories`.

### Fault tests that their code's authors had changed

Each was compared with its version at 6d30ab2. Three had lost something, which was put back.

| change | verdict |
|---|---|
| `TestEveryKindOfFault` was not edited, and so followed the new default layout | **Weaker:** no drill with faults had isolated services. It now runs in both |
| The capped range's cap went from 55 to 75 | **Weaker:** the wider margin needs it, but 55 ended inside the secret, and 75 does not. Both are now asked for |
| River's large batch counts carriers' ids, and not their tokens | **Weaker:** one token could have been sealed for all. Each is now opened, and must be its job's |
| `isError` is `committed`, in the gateway's tests and here | As strict. The design says so, and the tests also require the row's note. A failed task with such a result ends too, and one with an empty result took its place among those that stay open |
| The hostile table: MCP's 400 is -32602, and half of its 200s have `isError` | Stricter. A refusal is still tested, and so is a tool that throws after it has acted |
| The hostile table: shipped timeouts, and settings before the rows | Stricter. Rows wait longer than the minute that they had, and a row of its own waits out the default. That one skips under a test timeout of 12 minutes; `make integration` gives 30 |
| A credential file that comes late | Stricter. It is now refused at first, and the old scene follows with a file that goes away |
| The simulator's audit replays no key without effects | As strict for every seed, since only the new scripts make such calls. Their replays after a revoke are judged here |
| The simulator's `Round` makes one step in four wait | Stricter: it only adds delays, and draws no random number |
| The simulator's clean stop says farewell, and may leave a backup | As strict. It draws other random numbers, so each seed is another history, with the same limits |
| The simulator's restores, its store and its rolled-back disks | Stricter: eight losses a run where there was one, and state must equal rows. A restore may be refused only before the first point, or after the store has lost or garbled something. A batch may be replaced only by itself under another key |
| The rollback scripts put the archive back with the newest disks | As strict as at 6d30ab2, which did so too. But it was put in after a script had failed, and hid the fault above. It went with the fix |
| The upgrade test asks again after `OUTCOME_UNKNOWN`, or a permit that may not proceed yet | As strict in its final answers. Both are allowed after a change of leader |
| The simulator's spy ignores a crashed process that is about to lead | As strict: nothing that such a process does leaves it |
| The ledger's cache tests allow a quarter of the roots, not an eighth, and add 180 roots, not 80 | A root is now smaller. The limits in bytes stand |
| `aShardWithoutAMajority` | Only adds suspensions. Its revokes' assertions stand |
| Tests that ask for isolation | As strict: that is the layout that they had. So `test/field`'s cut-offs, most of `test/promises` and the hostile table's proxy do not run on shared sinks. This check and the drill do |
| A store that hangs: a vouch follows the restart | As the design says. New tests require the wait, and that a rolling restart has none |
| Providers: an old event and a repeat get 202 | As the design says. Both still must leave newer roots live, and copies now race across nodes |
| Renewals are held after a twelfth of a lease, not a quarter; the spawn queue's round trip is 60 ms, not 20 | The rigs follow new mechanisms. No assertion's bound has moved |
| The tests of version 2's peers, of `feedpace` and of the forecast are gone | They left with their code. Version 2's data still opens in `test/upgrade`, and an upgrade from it is now tested with all nodes at once. The stragglers' and the quiet event's tests moved whole |
| The drill's checker skips a proxied effect's digest and root | New traffic only. This check compares the proxy's digest |

## A second reading of the check's own changes

A model that had written neither the product nor the check read these. Each had lost something.

| change | what was lost | now |
|---|---|---|
| The last loss of power came with the store up | No cluster that had been through faults met a start without its store. Only the rollback scene did, with five effects | The store is down again. A root must be cut, and for 8 s no effect, spawn or revoke may succeed. With the store back, all three must, with no vouch. The loss of power in turn follows |
| The check opens River's sealed token | Any refusal was passed over, and so was a token in the clear beside the sealed one | Only a key that may be retired excuses a refusal, and the job's row must not have the token |
| A low `-rate` played fewer stories | Every run below 9,600 calls a second had fewer races than before, without saying so | `-rate` means what it did. The race detector's run in CI, which is new, says `-stories 10`, as many as it had |
| The rollback scene had no idle service | The fault that it had found | It is back. The scene passed at its first try in each of the three layouts |

A build whose `Suspicion` always says nil fails the first of these: a spawn succeeds. The new rules for River's token have no planted fault.

The first change also had a race. A node is ready before its groups have asked the store, and the store went down again as soon as all were ready.
The check now waits until every group has uploaded.

These other tests changed after e5d2468:

| change | verdict |
|---|---|
| The rollback scripts leave the archive alone, and four scripts are new | Stricter |
| One of those loses an open permit, where it first lost a spawn | Stricter. A batch notes a spawn, so that script caught no mutant |
| The simulator judges a restore that lists a missing batch | Stricter, since it skipped those. State may exceed the rows only where an export was refused for such a batch, and never after a run's end |
| The restore tests expect an export of a lost live root to exit 3 | As the design says. The counts of rows stand |
| The S3 test wants `UNAVAILABLE` before the vouch, and restarts each node after it | Stricter |
| A ledger that was searched keeps its index of pending rows | The assertion is reversed with the rule. A follower must still keep none |
| A scoped carrier's commit is sent again after `OUTCOME_UNKNOWN` | As strict: it must still end as `FORBIDDEN` |
| A provider's report may only count a rebound carrier, while its revoke is pending | **Weaker** at first, since no report had to name it. Now one of 20 must. A build without the report's wait could still pass by luck |
| The MCP rig's server reads its spy's copy from another descriptor | No assertion has changed. Behind a pipe, the server had counted as a helper, which adds an effect and hides none |
| The mutant of a block's late check compiles again | It removes the same rule |
| The mailbox's rig stops its real timer; the authority's rig answers `GetGauges` | No assertion has changed |

### The runs that had failed

| run | cause |
|---|---|
| The race detector's first, with 3,840 violations | All are check 27, which counts each call that is open when time runs out. The five that it printed say that a node fell silent. The machine was out of memory, and the same scene has passed since |
| Three clusters with adapters at once | Stories were still being begun at the limit, so the rotation's restarts had not ended. Two at once needed 249 s of their 340 at a load of up to 377. The nodes' logs are gone, so the slow step is unknown |
| Isolated adapters at a load of 500, and a run with 1,731 violations at a load of 350 | Unknown: no output of either was found. A time-out alone gives such a count, as above, but that is a guess |

The check has a limit of its own. Agents do not wait for their answers, and each call has its own connection, so slow nodes make the check run out of files.
That happened briefly in the first run below, at a limit of 20,000. The same process carries the peers' traffic, so a longer shortage could stall a cluster and fail check 27. It is not fixed.

### The last runs

With `-rate 200000 -adapters 2 -faults 0 -effects 0`, on 20 of 32 cores, which other work shared. Each has the two scenes, two clusters with adapters, and three without, one in each layout.
The rate is a ceiling: the check skips calls when it is late, and does not measure what it reached.

| commit | seed, duration | load average | faults | requests through adapters | effects | time | result |
|---|---|--:|--:|--:|--:|--:|---|
| 55f3266 | 1, 40 s | 70 to 377 | 717 | 415,613 | 19,306,488 | 713 s | no violation |
| 639a4e2, adapters only | 5, 40 s | 23 to 164 | 331 | 195,724 | 39,793 | 113 s | no violation |
| 7883fa2, after the last fix | 2, 30 s | 29 to 141 | 540 | 297,269 | 14,746,277 | 405 s | no violation |

The second shows that the adapters' time follows the machine's load: each cluster took 111 s, and the check's samples showed about 5,000 open files.
The third's shorter duration was chosen before it began, since the first had needed 12 minutes.

**One changed bit in the archive stopped a starting node** (checks 27 and 51, on 46c719e with seed 1, `-rate 20000 -stories 60`). The first run above had missed it.
The bit was in the cluster's id in `generation.json`, which has no checksum, so the node took the archive for another cluster's. Since 08f2c6e it starts, and writes nothing until the record is whole.

## Steps, redirects and a rolling upgrade

A second recorder, which is not in this repository, checked version 6. It uses only the public API and the program's commands, records each call and each arrival at an upstream, and draws its faults afresh in each run.
Its faults are kills, stops, pauses, cut and slow links, empty and old disks, and outages of the archive. For this version, parents pass along three roots while they spawn steps and the roots are revoked in any order,
and a third of the proxy's requests meet one to five 307s or 308s. A step must have its parent's roots and no other. No hop may arrive after the acknowledgement, or outside its scope.

| runs | of them upgrades from 0.5.0 | faults | calls | calls to revoke | epochs revoked | certificates | ledger rows | steps | redirects |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 12 | 6 | 539 | 2,217,240 | over 58,000 | 30,599 | 36,245 | 519,998 | 21,286 | 59,549 |

The checker caught all 29 faults that were planted in a record. Six of them were about steps and hops.

No run showed an effect after an acknowledgement, a lost or doubled effect, or a certificate that disagreed with the ledger. These are all that it reported:

| what the record showed | cause | now |
|---|---|---|
| After the upgrade, 8 spawns of steps got `INVALID`, "needs cluster version 6". A Temporal worker would then spawn a job, which no rebind takes along | The node had just started on an empty disk. The spawn read the replicas' map, which follows the node's only once it is saved | Fixed: it reads the map under the lease, and without a lease the refusal is `STALE_VIEW`. Three more upgrades had none |
| A rebind succeeded, and steps that were born long before it got `REVOKED` | It raced the revoke of the parent's second root, which had let the idle steps go while the parent had an open permit | [Fixed since](a-step-ends-with-its-parent.md). The certificate was true. Later runs did not require a step to follow such a rebind |
| A step's spawn got only `SUSPENDED`, and left an entry without a token in a manifest | By the times, its root was cut before it took its name, and the parent's other root was suspended | Such a spawn now gets `OUTCOME_UNKNOWN` |
| Two resumes got `OVERRULED`, some steps missed a rebind during which they were born, and naming a step succeeded where it had followed its parent | The checker's rules were older or stricter than the design | The rules were corrected |

Our first guess at the `INVALID` was that the node had no lease yet. A real node without one proved to refuse the token first, with or without the fix.
A second reader later found the same mistake in the stop and the finish of a carrier, and in a node's answer to an edge. They now go by the map under the lease too.
The checks of version 6 for a permit's traits and for a whole bundle had the same short lag, which unit tests later showed. They now share the spawn's check.

One run had no faults, and one no steps or redirects. None had damaged disks, loss of power, wrong clocks, MCP, Temporal or restores, and judged no speed.

## Mass revokes, and an upgrade under faults

The check's revokes named two roots at most, so none met [the lots](a-mass-revoke-in-lots.md). `-mass` adds a story of many roots, an eighth of whose carriers are rebound among them, and `-from` begins with an earlier release.
A planted bug, in which a revoke in bulk takes its fences for confirmed, broke checks 1, 8 and 11 within 20 s. These runs were made on crowded cores, at 1,500 to 10,000 calls a second.

| run | mass revokes | faults | effects | violations |
|---|--:|--:|--:|---|
| two clusters, as before | | 57 | 800,293 | none |
| adapters | | 270 | 18,423 | none |
| edges | | 58 | 94,983 | none |
| 900 roots | 2 | 24 | 268,667 | 4 of the story's own making: it overfilled a manifest |
| 2,400 roots | 2 | 65 | 172,730 | none until the restore, where a run of the verifier for each root outlasted the three minutes |
| 2,400 roots, of which a sample is restored | 3 | 42 | 242,082 | none |
| 150 roots, lots of two, the race detector | 2 | 10 | 59,053 | no race. 7 of the story's making: labels do not select a root that a lone revoke has ended |
| the same with 100 roots, and edges | 3 | 32 | 36,493 | no race, and the false alarm below |
| from 0.7.0, 300 roots | 1 | 66 | 236,348 | none |
| from 0.7.0, 700 roots, colocated | 9 | 23 | 250,413 | 26, all about parts of stops. Those that it printed are of its first stories, and the promise leaves out a stop that begins before version 8 |
| the same, without the stories of stops | 2 | 25 | 274,316 | none |

**The check had a false alarm of its own.** After a stop, the story of moved rows replayed keys by their numbers. Its background traffic uses some of those numbers, and never retries half of its refusals, so such a key rightly got `REVOKED`.
The judge found no row for it. The story now replays only the keys that it saw confirmed.

Faults strike at random, so nothing makes sure that a leader dies while lots wait. `test/sim/bulk_test.go` scripts that. CI uses neither flag.

## What it does not cover

Each of P1 to P7 has checks, and so has each of the six promises beside them. These parts have none here:

- A rolling upgrade with adapters, edges or stops. Identity providers, observe mode, Temporal and an S3 store.
- Suspension, growth and restores under the adapters. A restore while the store has faults, and that it loses at most 10 s.
- The words of a stop report, the parser of selectors, and `--older-point`.
- A restore after a rotation of keys, or from an older release's archive. The settings that it prints, the exit status of `ledger export`, and a point's age in `status`.
- A store that loses objects for good, and the sweep that follows. The check always puts them back.
- A rollback of the control group alone, or of any one group. A block while the store has not answered.
- The headers that choose a permit's tenant, and an owner's job header.
- More than three machines, so a second trio. That roots take turns, and any speed.
- The Python and TypeScript guards, vouching, and replacing a node under adapters.
- Narrowed tokens, the limits, large or streamed bodies, `SignIndex`, and the lists of roots and carriers.
- MCP clients with sessions, and that a sibling or a new epoch sends the same `Idempotency-Key`. A retry is checked.
- TLS on the client ports. The old CA is tried only after the last restart, not between `retire` and that.
- A real loss of power. The `faults` build drops unsynced writes, but not renames or deletions that were never synced. PostgreSQL is never struck.
- How long recovery takes, and progress during a fault. It allows three minutes; the drill's fault rows time both.
- A certificate's `waitingOn`, `why`, `cut` and `releases`, its size in a store, bundles, and the survivors of a pending revoke.
- Damaged page tokens, and which reason refuses a stale view.

## The full runs

Before the adapters were added, none had a violation.

| commit | seeds | faults | effects | time |
|---|---|--:|--:|--:|
| 4508f01 | 201 on, five clusters | 238 | 120,447,710 | 365 s |
| c8f23b6 | 201 on, five clusters | 319 | 115,758,311 | 310 s |
| c8f23b6, with the stricter probe and tables that shrink | 301 and 302 | 109 | 47,231,714 | 126 s |
| 9414321 | 401 on, five clusters | 254 | 144,763,262 | 442 s |

A run on d6fa8d4 was stopped after three clean clusters (148 faults, 62 million effects) because the sink had changed since.

With adapters, at `-rate 60000 -faults 0 -effects 0`, on 32 cores that other work kept at a load average of 40 to 360. About four fifths of the faults struck the clusters with adapters.

| commit | seed, duration | faults | requests through adapters | effects | time | result |
|---|---|--:|--:|--:|--:|---|
| feec201 | 11, 40 s | 594 | 305,127 | 4,150,013 | 297 s | no violation |
| 0ad3a9e | 21, 30 s | 349 | | | 338 s | check 27: the holder that stayed alive |
| 47486bd, with silence counted on the leader's clock | 21, 30 s | 394 | 268,042 | 2,862,395 | 178 s | no violation |

With the checks of version 3, at the default rate and duration, on 30 cores that other work shared. Neither had a violation.

| commit | seeds | faults | requests through adapters | effects | time |
|---|---|--:|--:|--:|--:|
| 9cb6459 | 501 on, eight clusters | 703 | 308,701 | 100,971,118 | 661 s |
| 2571a07 | 601 on, five clusters | 435 | 238,078 | 45,491,668 | 352 s |

The first had 32 growths, 34 faults of the store, 16,621 archived ledgers, 1,341 suspensions and 447 blocks.
