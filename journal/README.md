# Journal

One entry for each design decision: the problem, the options with their figures, and what went wrong.
[docs/](../docs/development/architecture.md) describes the product as it is now.

## The protocol

- [The fence is an entry in the sink's own log](fence-in-the-log.md)
- [Sink-side fencing against a central ledger](central-ledger.md)
- [REVOKED and replays are answered without a quorum](refusing-without-a-quorum.md)
- [A repeated rebind gets the first answer](repeated-rebind.md)
- ["Rebound" names a live root](rebound-to-a-live-root.md)
- [A revoked parent gets no live token](revoked-parents.md)
- [A root belongs to its issuer](roots-and-issuers.md)
- [Permits and the guard](permits-and-the-guard.md)
- [Outside results and declarations](outside-results.md)
- [A permit belongs to its upstream and its tenant](a-permits-upstream.md)
- [Calls with no effects, and one language of patterns](calls-with-no-effects.md)
- [Tokens carry one MAC for each service](tokens.md)
- [The certificate's format](certificate-format.md)
- [The certificate's second format](second-format.md)
- [The control group, and how a revoked API key stays revoked](control-group.md)
- [A revoke is one state machine](revoke-states.md)
- [Growing a service without moving anything](growing.md)

## Replication and storage

- [Replication is actors behind one small interface](actors.md)
- [Every start is suspect](restart-rule.md)
- [A clean stop leaves a farewell with its peers](farewell.md)
- [After a restart of a whole group, only cuts go on until the store answers](rollback-without-the-store.md)
- [One log for all of a node's groups](shared-log.md)
- [The store is Pebble with no log of its own](store.md)
- [The duplicate index is per root, in merged runs behind filters](duplicate-index.md)
- [Operators get a port of their own, and a full port closes its heaviest caller](room-for-operators.md)
- [The transport between nodes](peer-transport.md)
- [A node's identity limits what it can say](peer-identity.md)
- [A version in each group's log](versions.md)
- [The disk's reserve covers revoking all that is live](disk-reserve.md)
- [Reads of recent things read no history](reads-and-history.md)
- [Three costs that grew with history](history-and-amendments.md)
- [History leaves by the root, and a group's leader moves it](archive.md)
- [A restore is a new cluster, from a stream that the group itself has sealed](restore.md)
- [A restore uses only a restore point](restore-points.md)

## Speed

- [One set of handlers, two protocols, and batches on the hot paths](api-transport.md)
- [The client, the front and the generator under load](hot-path.md)
- [Drawn fleets on shared sinks: partitions, silence and what still fails](drawn-fleets-on-shared-sinks.md)
- [Version 4's figures, against version 3](version-4-figures.md)
- [Runtime settings for nodes that share a machine](runtime-settings.md)
- [Where the storm's time goes](storm-latency.md)
- [A revoke in two commits](two-commits.md)
- [Two commits for nearly every revoke](two-commits-for-all.md)
- [A mass revoke, and a steady sweep](mass-revoke.md)
- [Spawns in an overload](spawns.md)
- [The authority under load](authority-under-load.md)
- [Stalls and wake-ups](stalls-and-wake-ups.md)
- [What a log entry costs, and what could be taken off it](cost-of-an-entry.md)
- [External effects in batches, and the client's linger](external-effects-in-batches.md)
- [One road for an external effect](one-road.md)
- [The roofline of an effect, and which design gets near it](roofline.md)
- [Services share a sink, on fixed trios](shared-sinks.md)
- [One round for each node](one-round-for-each-node.md)
- [Page faults](page-faults.md)
- [The proxy's speed, and refusing excess in the client](proxy-speed-and-excess.md)
- [The scheduler, against its rivals](scheduler.md)
- [Six machines with default settings](six-machines.md)
- [Version 3 on separate machines](machines-version-3.md)
- [Version 4 on separate machines](machines-version-4.md)
- [The most effects a second, against PostgreSQL](throughput.md)
- [Rows stay in Pebble, and segment files lost](ledger-storage.md)
- [A ledger costs what it keeps in memory](ledger-memory.md)
- [A start takes seconds, whatever the rate was](bounded-restart.md)
- [Exporting a long ledger](ledger-export.md)
- [On many machines](many-machines.md)
- [A partition's leader decides ahead of its log](deciding-ahead.md)
- [One queue and one deadline](one-queue.md)
- [Frequent fences share the effects' rounds, and nodes share the machine](sharing-rounds.md)

## Services, agents and operators

- [The proxy sends once, and believes only a whole answer](reverse-proxy.md)
- [The proxy passes a request exactly, or refuses it](proxy-passes-exactly.md)
- [Fencing PostgreSQL transactions and River jobs](postgres-and-river.md)
- [Who may void an attempt, in PostgreSQL, River and the SDKs](who-may-void-an-attempt.md)
- [Carriers on Temporal](temporal.md)
- [The MCP gateway uses the SDK, and watches the wire beneath it](mcp-gateway.md)
- [The MCP gateway relays JSON-RPC itself](mcp-relay.md)
- [What the adapters still got wrong](what-the-adapters-still-got-wrong.md)
- [The proxy without guesses](the-proxy-without-guesses.md)
- [A running proxy's settings, long calls and jobs](settings-and-jobs.md)
- [Credentials that change, sign and expire](real-credentials.md)
- [A fence evicts the root](a-fence-evicts-the-root.md)
- [The MCP gateway closes on proof, and evicts a fenced root](mcp-proof-and-eviction.md)
- [A tool that ran, and the processes that it leaves](mcp-effects-and-helpers.md)
- [A workflow holds its own carrier](a-workflow-holds-its-own-carrier.md)
- [Scopes, sealed tokens and limited revokers](least-authority.md)
- [Caveats that became defaults, and those that are assumptions](caveats.md)
- [The Python and TypeScript clients](python-and-typescript-clients.md)
- [Lists, running again, and the speed of evidence](incident-commands.md)
- [Reading a list of roots without guessing](lists-without-guesses.md)
- [Showing what a revoke has not stopped](survivors.md)
- [One report for every stop, and one parser for labels](one-report-and-one-parser.md)
- [Suspending, expiring and blocking](suspending-expiring-and-blocking.md)
- [Nothing stands between `rootfence revoke` and the cut](cut-first.md)
- [Seeing a root at work, and finding a revoke again](activity-and-incidents.md)
- [The console revokes what it previewed](console-revokes-what-it-previewed.md)
- [Events out, and events in](webhooks-and-providers.md)
- [A checkpoint gets only bytes](checkpoints-get-bytes.md)
- [Installing from a git URL](installing.md)
- [Observe mode, without a certificate that lies](observe-mode.md)

## Checking it

- [The simulator, and what it found](simulator.md)
- [How the drill judges a run](drill-checker.md)
- [Mending the drill](mending-the-drill.md)
- [A drill of what users run, from a punctual generator](a-punctual-generator.md)
- [One table for all adapters](one-table-for-all-adapters.md)
- [The independent check, and what it found](independent-check.md)

## Bugs

One entry for each bug: who found it, how it showed, its cause, the fix or why there is none, and its test.

- [`archive set --accept-loss` did nothing if the new place was a backup](accept-loss-ignored-for-a-backup.md)
- [`--accept-loss` at the same location did not say to run it again](accept-loss-in-place-says-nothing.md)
- [After an accepted loss, lists of roots failed for good](accepted-loss-breaks-lists.md)
- [GetActivity counted too few calls of a root that left during the call](activity-of-an-archived-root.md)
- [A node that was added showed former secrets and other nodes' tokens](added-node-shows-former-secret.md)
- [Allowing a tenant's header made two tenants' payments one](allowed-tenant-header-merges-payments.md)
- [An amended effect was offered for amending again](amend-lists-amended.md)
- [An early amendment left lists stale](amended-before-final.md)
- [Amended rows were plain `unknown` again once their root had left](amended-list-forgotten-in-archive.md)
- [An amendment gave no event](amendment-gets-no-revision.md)
- [An amendment got no revision until somebody asked](amendment-lost-in-restore.md)
- [`status` and `safe-to-restart` took a node that answers for fit](answering-is-not-fitness.md)
- [Nodes with users of their own could not share a directory](archive-directory-users.md)
- [With the store down, a token was called stopped while its call could land](archived-token-called-stopped.md)
- [An atomic service ran twice at once for one partition](atomic-apply-overlaps.md)
- [A leader could panic when a sweep ended during its look at the store](audit-after-a-sweep-panics.md)
- [After an accepted loss, `audit` failed for good](audit-fails-after-accepted-loss.md)
- [A restored audit log lacked its first events, and an incident crashed the shard](audit-gap-crashes-restore.md)
- [The test of a node that is behind failed on a crowded machine](backlog-test-fails-when-a-probe-is-late.md)
- [A backup that lacked one service could replace no dead node](backup-cannot-replace-dead-node.md)
- [One bad bit in a last batch made a node copy everything](bad-last-batch-stops-effects.md)
- [A key that is the user of Basic authentication was shown](basic-user-key-not-masked.md)
- [A 204 spared a person's roots, if its token had got a 503 for someone else](bearer-for-another-subject-spares.md)
- [An OAuth token of the type BearerToken failed every request](bearertoken-type-refused.md)
- [Two faults of a blob file ended the node with a panic](blob-files-panic.md)
- [A block revoked newer roots, and called them live](block-calls-revoked-roots-live.md)
- [A label in the other Unicode form matched nothing](block-unicode-form.md)
- [A URL in a body can lead a client to send its token elsewhere](body-url-leads-token-away.md)
- [A second boundary took an override past the check](boundary-decoy-passes-override.md)
- [A retry through a 307 with brackets got 422 from Python's clients](bracket-in-hop-gets-422.md)
- [A broken gRPC message ended its stream before earlier calls were answered](broken-message-drops-earlier-answers.md)
- [A bundle passed with data in a directory's entry](bundle-hides-data-in-a-directory.md)
- [A busy node was taken for stopped, and cut off from its calls](busy-node-taken-for-stopped.md)
- [A COMMIT that was cancelled before its standby had it was confirmed](cancelled-commit-before-standby.md)
- [Snapshots filled a disk that was over half full, at every start](catch-up-fills-disk.md)
- [After a node had caught up under a memory limit, the cluster refused all effects](catch-up-holds-memory.md)
- [A replica never catches up if too much log passes during each snapshot](catch-up-never-ends.md)
- [After an accepted loss, `archive check` exited 3 for good](check-fails-for-good-after-accepted-loss.md)
- [Without a retired key, `archive check` never found the archive sound](check-never-sound-without-retired-key.md)
- [The independent check called a restore's abandoned permits violations](checker-blames-abandoned-rows.md)
- [One upgraded node, and then a clean stop and start of all, needs a vouch](clean-stop-after-canary-wants-vouch.md)
- [A cleanly restarted member waits for a move's target](clean-stop-during-move-waits.md)
- [A client said `KEY_REUSED` of a revoke that had cut its root](client-says-key-reused-after-cut.md)
- [A guard's Close did not order its settlements before its return](close-without-ordering.md)
- [Commands blamed a timeout when the archive lacked a root](commands-hide-missing-archive.md)
- [Four commands left something out](commands-leave-things-unsaid.md)
- [The console stopped the wrong agents, or said what was not so](console-untruths.md)
- [The query of a job's URL from 0.3.0 reached the archive](control-log-archives-old-job-query.md)
- [The control state could outgrow an entry](control-state-outgrows-an-entry.md)
- [A copy of a redirected request got `KEY_REUSED`, though its effect had happened](copy-of-redirected-request-gets-422.md)
- [A corrupt block in a blob file made a node panic at every start](corrupt-blob-rewrite-panics.md)
- [A Host line in the credential file was never sent](credential-host-not-sent.md)
- [Many clients took a crowded cluster for silent](crowded-cluster-taken-for-silent.md)
- [Status did not name a damaged disk, and the log named a sound one](damaged-disk-not-in-status.md)
- [Decay goes unseen, and rows of version 1 are only partly checked](decay-and-first-format.md)
- [A deposed leader covered an unread segment](deposed-leader-covers-unread-segment.md)
- [dev deleted the operator's new key](dev-forgets-new-operator-key.md)
- [dev overwrote its only operator key](dev-loses-operator-key.md)
- [A distrusted key came back into trust.json](distrusted-key-returns-to-trust-file.md)
- [A group waited for a vouch in the upgrade, and status did not say so](doubted-disk-not-in-status.md)
- [One down partition kept a whole shard out of the restore points](down-partition-stops-restore-points.md)
- [The drill reported its own lateness as a broken promise](drill-blames-late-retries.md)
- [A root was called stopped while its earlier epoch was forced, or hidden from a limited key](earlier-epoch-called-stopped.md)
- [A distrusted key of a lost cluster came back into trust.json](earlier-key-returns-to-trust-file.md)
- [A `service set` just after a proxy's first start kept half of a list](early-set-forgets-configured-headers.md)
- [An answer in an EBCDIC charset showed the credential](ebcdic-answer-shows-credential.md)
- [After an edit of the header lists, another request got the first one's receipt](edit-undone-replays-another-request.md)
- [A declaration about an edited upstream ended the old one's permits](edited-upstream-declaration-ends-old-permit.md)
- [An upstream that was edited in node.json inherited another's word](edited-upstream-keeps-resolver.md)
- [Commit returned a receipt that was not for good](embedded-commit-not-for-good.md)
- [Logs that had lost their end passed for whole](emptied-logs-forget.md)
- [A 202 with an empty body replayed as `IN_PROGRESS`](empty-202-has-no-replay.md)
- [After two authority nodes had moved, one empty disk kept the cluster down](empty-disk-after-moves-stops-authority.md)
- [A node with an empty disk could not notice an edited upstream](empty-disk-misses-edited-upstream.md)
- [A request id that had matched nothing was forgotten](empty-first-set-not-fixed.md)
- [An empty scope was no limit at all](empty-scope.md)
- [An empty field widened a revoke, a suspension or a resume](empty-selector-field-widens.md)
- [Two siblings that mean two equal effects get one](equal-calls-of-siblings-are-one.md)
- [A failed checkpoint write hung the node, and SIGTERM no longer worked](failed-checkpoint-hangs.md)
- [A restore that met a full disk blocked every later one](failed-claim-blocks-restore.md)
- [An old primary's permits starved the resolver](failover-starves-resolver.md)
- [On a far link, a snapshot's chunks shrank to their least](far-link-snapshots-crawl.md)
- [A witness that was vouched past kept a farewell, and let an old disk join](farewell-outlives-a-vouch.md)
- [A new `--final-status` did not end a read that had got that status](final-status-leaves-reads-open.md)
- [A search for a root that had finished found none of its incidents](finished-root-hides-its-incident.md)
- [`--finished-within` ended the job of a call in `--job-never`](finished-within-ends-found-job-of-job-never.md)
- [`--finished-within` ended a running job whose 202 was lost](finished-within-ends-job-with-lost-answer.md)
- [The declared time ended a job that was seen to run](finished-within-ends-running-job.md)
- [`--finished-within` ended a running MCP task whose announcement was lost](finished-within-ends-task-with-lost-answer.md)
- [The proxy cut off a read that would have ended by itself](flowing-read-cut-leaves-permit.md)
- [During the upgrade, another cluster's disk of 0.4.0 still joined](foreign-disk-joins-in-the-upgrade.md)
- [A foreign disk of release 0.4.0 still joined an upgraded cluster](foreign-disk-joins-upgraded.md)
- [A node on another cluster's data directory joined, led, and lost confirmed effects](foreign-disk-joins.md)
- [Another cluster's log with one entry more led, if the whole group restarted in the upgrade](foreign-disk-leads-after-restart.md)
- [Another cluster's disk led if all the members were upgraded at once](foreign-disk-leads-when-all-are-upgraded.md)
- [Another cluster's log of equal length joined during the upgrade](foreign-disk-of-equal-length.md)
- [Another cluster's disk leads if its commands are in other terms](foreign-disk-of-other-terms-leads.md)
- [Another cluster's disk still passed by term and index alone](foreign-disk-passes-by-position.md)
- [A restart unmasked the former secrets](former-secret-after-restart.md)
- [A key in the upstream's path was shown once it had been rotated](former-url-key-not-masked.md)
- [A found 202 with a refused job was certified as committed](found-202-with-refused-status-is-committed.md)
- [A gateway that was given another tool server kept the service's declarations](gateway-upstream-keeps-declarations.md)
- [Going back to an upstream lost its credential file and its jobs](going-back-loses-credential-file.md)
- [Going back to a proxy's first upstream gave it the other's credential](going-back-to-first-upstream.md)
- [In a guard, an upstream's 401 was its key's answer for good](guard-401-is-for-good.md)
- [A clean stop ends calls at other nodes as unknown](handover-loses-answers.md)
- [A change went through unchecked when its caller hung up](hang-up-skips-the-checks.md)
- [A header that was made varying during an upgrade changed keys](header-set-in-upgrade-pays-twice.md)
- [Changing a header's setting changed what a key stood for](header-setting-breaks-replay.md)
- [A healthy node spent its allowance of unchecked events on unsigned tokens](healthy-node-stores-unsigned-bounds.md)
- [A service stayed held after `service set` had ended](hold-outlives-its-command.md)
- [The hostile table failed on a crowded machine](hostile-table-on-a-crowded-machine.md)
- [A gRPC message of over 32 MiB is refused with no reason](huge-grpc-message-has-no-reason.md)
- [A huge message ended its stream before earlier calls were answered](huge-message-drops-earlier-answers.md)
- [A node never stopped while the archive's directory hung](hung-directory-blocks-stop.md)
- [An idle group repairs a loss in the store only once every group answers](idle-group-waits-to-repair.md)
- [Showing an incident after an accepted loss killed the authority's nodes](incident-of-lost-block-panics.md)
- [A list of incidents since before 1970 never ended](incidents-before-1970-spin.md)
- [After an accepted loss, an incident with a lost root could not be shown or searched](incidents-fail-after-accepted-loss.md)
- [A list of incidents until a time counted later cuts](incidents-until-counts-later-cuts.md)
- [`make independent-check` fails at the MCP gateway](independent-check-fails-at-the-gateway.md)
- [A resume answered INVALID after it had let roots run](invalid-resume-resumes.md)
- [A restore forgot which keys had used a live root](issuer-lost-in-restore.md)
- [A queued job was committed if its answer was XML, a list, or trimmed](job-in-other-format-is-committed.md)
- [`service set --job-never` panicked an authority of 0.4.0, which could not restart](job-never-crashes-old-authority.md)
- [The query of a job's URL reached the export and the archive](job-query-in-export.md)
- [A job that said "Succeeded" held its revoke, since "succeeded" was set](job-status-in-another-case.md)
- [A job whose status was still null or absent was `committed`](job-with-no-status-yet.md)
- [A JWT that is data was overwritten where a read ended](jwt-data-masked-at-a-read.md)
- [A revoke got `KEY_REUSED`, and its block stood](key-reused-leaves-block.md)
- [A key in a header named like an account was shown](key-taken-for-public.md)
- [A read that started a job was taken for a poll](known-status-path-hides-new-job.md)
- [A restore's "known until" fell far behind in rolling restarts](known-until-lags.md)
- [A label's name in the other Unicode form was missed by a revoke and its block](label-name-in-other-unicode-form.md)
- [Old roots left for the archive before they were indexed](labels-lost-after-upgrade.md)
- [A member that stayed up, and lagged, let two rolled-back members skip the check](lagging-member-clears-rollback.md)
- [A small memory limit left no room for one large request](large-payload-under-memory-limit.md)
- [An agent's last poll of a finished job held its revoke](late-poll-holds-revoke.md)
- [A later `--no-effects` matched a permit's label, and not its call](later-declaration-matches-label.md)
- [A new `--no-effects` did not end a call that was under way](later-no-effects-ends-nothing.md)
- [After a rotation, a restore still needed the leaked signing key](leaked-key-ends-restores.md)
- [A leaked token was called stopped while its call could land](leaked-token-exit-0.md)
- [Allowing a header that was left out changed keys](left-out-header-allowed-pays-twice.md)
- [A finished run that had left was missing from its incident](left-root-escapes-incident.md)
- [A limited revoker needed the archive to cut live roots](limited-revoker-needs-archive.md)
- [A limited revoker could not revoke while the store was down](limited-revoker-needs-store.md)
- [A limited revoker that could read all stopped nothing by label](limited-revoker-with-auditor.md)
- [During an upgrade, a list by a label with K missed a root that had the Kelvin sign](list-misses-kelvin-sign.md)
- [A plain 201 with a `Location` holds its revoke](location-of-no-job-holds-revoke.md)
- [A node died, or froze, with the reader of its log](log-reader-gone.md)
- [A node whose log was not being read froze its replicas](log-reader-stalled.md)
- [An answer with a very long `Location` left its permit open](long-location-leaves-permit-open.md)
- [Losing generation.json ended the archive](lost-claim-ends-archive.md)
- [After a change of leader, a pack that the store lost was not uploaded again](lost-pack-after-restart.md)
- [`status` said that a restore point had been read back, after its store had gone](lost-point-called-whole.md)
- [A node stayed low on memory after the memory was free](low-memory-outlasts-its-cause.md)
- [Data that was no secret was overwritten](masking-overwrites-data.md)
- [A tool that had acted was certified as refused](mcp-acted-but-refused.md)
- [After a short suspension, a carrier's quick MCP calls waited for its longest](mcp-brief-suspension-stalls-parallel-calls.md)
- [A clean stop of the gateway lost the outcomes of finished tasks](mcp-clean-stop-strands-finished-task.md)
- [With no `--lock-file`, a gateway's crash left its revokes to a person](mcp-crash-without-lock-file-holds-revoke.md)
- [A declared time ended the permit of a helper that could not be killed](mcp-declared-time-ends-hold-of-live-helper.md)
- [An empty cursor hid the rest of a server's tools](mcp-empty-cursor-ends-list.md)
- [A hold under which no helper ran was committed after a crash](mcp-empty-hold-committed-after-crash.md)
- [A tool server's JSON-RPC error had no receipt](mcp-error-has-no-receipt.md)
- [The gateway could not read every event stream](mcp-event-stream-forms.md)
- [A full gateway killed a revoked root's running task](mcp-evicted-task-loses-outcome.md)
- [A lock that only looked crashed hid a real crash](mcp-failed-start-hides-crashed-lock.md)
- [A revoke that met a starting stdio process did not wait for its helpers](mcp-fence-during-start-leaves-helper.md)
- [A declaration about one MCP error ended permits after every other](mcp-final-status-covers-timeouts.md)
- [The gateway masked no former secret](mcp-former-secret-not-masked.md)
- [A restart took a killed supervisor for proof that its helpers were dead](mcp-helper-outlives-killed-supervisor.md)
- [A hold that a person settled before its call left later helpers uncovered](mcp-hold-settled-before-its-call.md)
- [Resting carriers used up the gateway's CPU](mcp-idle-holds-stall-other-roots.md)
- [A stdio server's list of tools once did not come](mcp-listing-hung-once.md)
- [A lock file on a volume proved nothing after a `chown`](mcp-lock-on-a-volume-proves-nothing.md)
- [One root's long MCP call makes another root's polls fail](mcp-long-call-refuses-other-polls.md)
- [The gateway panicked when a task's session was lost](mcp-lost-session-panics.md)
- [A gateway with `--no-helpers` got an unknown row for helper processes](mcp-no-helpers-start-is-unknown.md)
- [A null progress token got no answer](mcp-null-progress-token-holds-revoke.md)
- [In observe mode, a session server's 401 became "try again"](mcp-observe-401-is-unavailable.md)
- [In observe mode the gateway lent its credential to anyone](mcp-observe-lends-credential.md)
- [A tool that threw a parse error after acting was certified as refused](mcp-parse-error-after-acting.md)
- [A helper relied on the permit of a read, which a declaration ended](mcp-read-leaves-helper-uncovered.md)
- [A startup worker had no hold if a call with no effects started its process](mcp-read-starts-uncovered-worker.md)
- [A revoke locked a rebound carrier out of a stdio server](mcp-rebound-carrier-locked-out.md)
- [A rebound carrier did not get the result of the task for which a revoke waited](mcp-rebound-carrier-loses-task-result.md)
- [After an overlapping deploy, a crashed gateway's restart took another default lock](mcp-restart-takes-another-default-lock.md)
- [A plain result with a task member was taken for a task](mcp-result-with-task-field.md)
- [A call that met a suspension was not answered after the resume](mcp-resumed-call-hangs-at-shared-process.md)
- [A resumed root lost its process as soon as it started a helper](mcp-resumed-root-loses-process.md)
- [A task's id that was given out again showed a sibling's result](mcp-reused-id-gives-siblings-result.md)
- [A revoke made a task act on a sample that the gateway had made up](mcp-revoke-feeds-task-a-sample.md)
- [A revoke killed the task of a rebound carrier](mcp-revoke-kills-rebound-carriers-task.md)
- [A task that waited for a sample held its revoke](mcp-sampling-task-holds-revoke.md)
- [A carrier with a scope could steer a sibling's task of any tool](mcp-scope-skips-task-calls.md)
- [One `permit settle` refused a hold whose call it also named](mcp-settle-list-refuses-its-hold.md)
- [A person settled a finished MCP call, and its helper acted after the acknowledgement](mcp-settled-call-beside-rebound-sibling.md)
- [A hold that a person had settled still covered later helpers](mcp-settled-hold-still-covers.md)
- [A task that a person settled left its helper with no hold](mcp-settled-task-leaves-helper-uncovered.md)
- [Another root's child process cost a fenced call its answer](mcp-shared-call-stranded-by-anothers-child.md)
- [A hold that a person had settled still covered new helpers](mcp-shared-helper-outlives-second-root.md)
- [A spare permit held a revoke although the owner had ruled helpers out](mcp-spare-outlasts-its-call.md)
- [A stdio server's worker acted after the acknowledgement](mcp-startup-helper-acts-after-ack.md)
- [A task's helper acted after the acknowledgement, once its supervisor was killed](mcp-tasks-helper-outlives-killed-supervisor.md)
- [The ledger had committed `helper processes` of a server that never had one](mcp-threads-pass-for-helpers.md)
- [A helper that a timed-out MCP call started had no hold](mcp-timed-out-call-leaves-helper-uncovered.md)
- [A list of tools without a token was refused after observe mode](mcp-tools-list-refused-after-observe.md)
- [The helper of a task that nobody asked for acted after the acknowledgement](mcp-unasked-task-leaves-helper-uncovered.md)
- [Another task with the same id could settle a permit](mcp-undated-task-settled-by-another.md)
- [Helpers that the gateway did not wait for](mcp-unseen-helpers.md)
- [A moved archive was called sound before it had the last packs](move-called-sound-too-early.md)
- [The note of an archive's move refused good restores](move-note-refused-good-restores.md)
- [Moving nodes back after `set-address --offline` stopped every service](moving-back-after-offline-move.md)
- [A multipart/related upload was read as JSON](multipart-related-taken-for-json.md)
- [After the newest disks were put back, other nodes ignored the group's leaders](newest-disks-are-ignored.md)
- [No certificate just after an acknowledgement](no-certificate-after-acknowledgement.md)
- [With both declarations, a read's error was its key's answer for good](no-effects-error-keeps-key.md)
- [A crowded cluster did not recover from a peak](no-recovery-after-peak.md)
- [Commands for nodes let mistakes through](node-commands-let-mistakes-through.md)
- [A node that was removed elsewhere still got new keys](node-removed-elsewhere-stays-in-plan.md)
- [`status` was healthy although a node had missed `archive set`](node-without-archive-is-healthy.md)
- [With two OAuth proxies, no sink that was upgraded first became ready](oauth-upgrade-has-no-ready-first-node.md)
- [An S3 client that signs for itself could not pass in observe mode](observe-breaks-s3-signature.md)
- [In observe mode an upload was cut off after 30 s](observe-cuts-long-upload.md)
- [A request without a token passed the list of allowed calls](observe-passes-the-allow-list.md)
- [In observe mode an agent could read the proxy's credential](observe-shows-credential.md)
- [In observe mode, clean answers in another charset were withheld](observe-withholds-clean-answers.md)
- [A restore from 0.4.0's archive did not say that open calls are missing](old-archive-lacks-open-calls-unsaid.md)
- [An old cluster that cannot reach the store runs on beside its restore](old-cluster-runs-on.md)
- [`archive set` took an unknown CA for a cluster that is down](old-directory-after-tls-rotation.md)
- [`set-address --offline` in an old copy undoes a rotation](old-directory-offline-address.md)
- [`node replace` in an old copy removed the node, and then failed at every repeat](old-directory-replace-never-ends.md)
- [An old copy of the directory undid a rotation](old-directory-undoes-rotation.md)
- [`archive set` in an old copy undoes a rotation while the cluster is down](old-directory-while-down.md)
- [`archive set` took a refused API key for a cluster that is down](old-directory-with-revoked-key.md)
- [An old disk spoke for a log that had lost its end](old-disk-covers-short-log.md)
- [In a rolling upgrade, a 0.4.0 leader ended a job that was not listed yet](old-leader-ends-unlisted-job.md)
- [A member that stayed on its backup overwrote the newest disks](old-leader-overwrites-newest-disks.md)
- [An old root was found only by the exact case of an address](old-roots-by-exact-case.md)
- [With an old trust file, `--older-point` left out history that was whole](older-point-skips-whole-history.md)
- [One broken link stopped live roots](one-broken-link.md)
- [One member that is low on disk stops its groups' effects](one-low-disk-stops-effects.md)
- [One root's open permits stopped all other roots on a small disk](one-root-hoards-the-reserve.md)
- [A restore had no trace of an open permit](open-permit-vanishes.md)
- [A request with one more header got another request's receipt](other-header-gets-first-receipt.md)
- [A node of the authority panicked on a sink's disk](other-nodes-disk-panics.md)
- [A redirected request that never ran was told `committed`](other-request-told-committed.md)
- [A decoy in Content-Type took an override past the check](override-passes-the-check.md)
- [After a swap of volumes was undone, the authority refused its own disk](own-disk-refused-after-swap.md)
- [Page tokens named other issuers' roots](page-token-names-foreign-roots.md)
- [Pages that disagreed with each other, or with the code](pages-and-code-disagreed.md)
- [After a panic in `Act`, the declared time never started](panic-never-starts-declared-time.md)
- [One read error at a start discarded a sound disk](passing-read-error-drops-disk.md)
- [A key in the upstream's path was shown to agents](path-key-not-masked.md)
- [A pending revoke hid a failure from scripts](pending-hides-exit-1.md)
- [A pending revoke did not name a carrier that went on](pending-report-names-no-survivor.md)
- [After a restore, a root whose revoke was pending had no incident](pending-revoke-loses-its-incident.md)
- [A process that died while PostgreSQL hung left a permit for a person](pg-hang-and-restart-needs-person.md)
- [Work that commits in plain pgx never committed under pgguard](pg-ordinary-work-never-commits.md)
- [The mark failed effects behind a busy PgBouncer](pgbouncer-queue-fails-marked-effects.md)
- [Behind PgBouncer, a stopped process holds up a revoke](pgbouncer-stopped-holder-holds-revoke.md)
- [A pipeline read its caller's buffers after it had returned](pipeline-reads-reused-buffers.md)
- [A plain resource with an id such as an address held its revoke](plain-id-holds-revoke.md)
- [With a job path, plain writes lost their replays](plain-write-loses-replay.md)
- [After an upgrade or a key's rotation, a poll held the revoke](poll-after-upgrade-holds-revoke.md)
- [A 404 ended a job that was still running](presumed-job-ends-on-404.md)
- [The private part of a reference got into the ledger](private-reference-in-row.md)
- [The audit log had the query of a provider's keys URL](provider-url-query-in-audit.md)
- [An agent could push a valid OAuth token out of the mask](provoked-401s-unmask-a-token.md)
- [A proxy did not mask secrets that its peers knew](proxy-misses-peers-secrets.md)
- [A proxy on a node with no replica of its service answered 503 for good](proxy-with-no-replica-never-serves.md)
- [Prune could delete a row whose permit was open](prune-trusts-one-nodes-map.md)
- [Two habits of asyncio misled the Python guard](python-async-habits.md)
- [A forked Python worker could never call the cluster](python-fork-keeps-map-lock.md)
- [A range came with the whole object's checksum](range-keeps-whole-checksum.md)
- [A read at the end of 303, 307 and 303 got 422 at another proxy](read-after-303-307-303-gets-422.md)
- [A read of the cluster "may have taken effect"](read-may-have-taken-effect.md)
- [A read that started a second job was taken for a poll of the first](read-with-more-parameters-hides-job.md)
- [The README's go get did not give a program that builds](readme-go-get.md)
- [A replica said that it was ready between two snapshots](ready-between-two-snapshots.md)
- [The Go client's RebindBatch denied a rebind that had happened](rebind-batch-denies-earlier-attempt.md)
- [The Go client's Rebind denied what it had rebound](rebind-forgets-earlier-attempts.md)
- [A rebound carrier's poll held its new root's revoke](rebound-poll-holds-revoke.md)
- [One late spawn under a large archived root panicked each leader](recall-of-large-epoch-crashes.md)
- [Receipt ids began again at 1 after a restore](receipt-ids-repeat.md)
- [A 303 and then a 307 gave `KEY_REUSED`](redirect-303-then-307-gets-422.md)
- [A 301, a 302 or a tool's error counted as `committed`, also if nothing happened](redirect-counts-as-committed.md)
- [Following a 303 could give `KEY_REUSED`](redirect-key-reused.md)
- [A 307's location was written to the archive](redirect-query-in-archive.md)
- [Two tests of a refusal failed on a crowded machine](refusals-in-tests-turn-unknown.md)
- [A refused `permit abandon` had abandoned a permit](refused-abandon-abandons.md)
- [A refused `service add` used up the service's name](refused-service-add-burns-name.md)
- [An `Unblock` got `NOT_FOUND`, and lifted a new block at one shard](refused-unblock-lifts-block.md)
- [A leaked key that was removed from the trust file was believed again](removed-key-comes-back.md)
- [A replaced sink passed requests without a token after `observe off`](removed-proxy-still-observes.md)
- [A repeated 307 said `not_processed` of a key that had taken effect](repeated-307-says-not-processed.md)
- [A repeated `service add` made another key under the same id](repeated-service-add-makes-other-key.md)
- [A repeated `service add` made another key while the service had no leader](repeated-service-add-without-leader.md)
- [Replacing a running sink stranded its proxied calls](replace-strands-proxied-calls.md)
- [A node that was replaced during a move left its packs behind](replaced-node-skips-move.md)
- [A node that had just started answered replays with STALE_VIEW](replay-at-a-starting-node.md)
- [One batch of replays could ask for a reply of 264 MiB](replays-have-no-bound.md)
- [A revoke of exact epochs did not read its request id](request-id-of-exact-epochs.md)
- [The same revoke again cut newer roots at a shard that had been silent](rerun-cuts-newer-roots.md)
- [After a restore, the same `revoke --out` destroyed the saved certificate](rerun-overwrites-final-certificate.md)
- [A resolver's `committed` ended a job that was still running](resolver-202-ends-running-job.md)
- [The resolver did not get the user of the upstream's URL](resolver-lacks-url-credential.md)
- [A restart made the cluster forget a missed signal](restart-clears-missed-signal.md)
- [A node could not start without a credential file that was replaced](restart-needs-replaced-credential-file.md)
- [A restart put the note of a move into a backup at the archive's old place](restart-notes-backup-at-old-place.md)
- [A restore said that a whole ledger lacked rows](restore-calls-whole-ledger-missing.md)
- [A restore dropped allow lists, providers and undelivered events](restore-drops-restrictions-and-events.md)
- [A restore dropped the audit log's events about the cluster's setup](restore-drops-setup-events.md)
- [A restore dropped the audit log's reports on providers' signals](restore-drops-signal-reports.md)
- [A restore changed upstream keys, so a repeat paid twice](restore-forgets-header-lists.md)
- [A restore from the place that the archive had left lacked all later history](restore-from-former-place.md)
- [A restore in the middle of a move called rows lost that the old place had](restore-in-a-move-hides-old-place.md)
- [A restore lacked amendments from before the time that it called known](restore-lacks-known-amendment.md)
- [A restore printed the old upstream's resolver for the new one](restore-prints-old-resolver.md)
- [After a restore, a report hid that a rebound carrier's call might still land](restore-report-hides-open-call.md)
- [A restore brought back a declaration that had been withdrawn](restore-revives-declaration.md)
- [A restore took nothing over, and said that the old tokens were dead](restore-takes-nothing-over.md)
- [`verify` called a restored root's final revoke pending](restored-bundle-called-pending.md)
- [A restored certificate named a holder that the restore lacked](restored-certificate-names-lost-holder.md)
- [`verify` called a restored cluster's own export forged](restored-export-fails-verify.md)
- [After a restore, an `unknown` row cannot be amended](restored-unknown-cannot-be-amended.md)
- [After a restore, an amendment denied that the effect existed](restored-unknown-not-found.md)
- [The results of open permits filled a disk that was at its reserve](results-overrun-the-reserve.md)
- [A resume of two roots answered INVALID, and one ran again](resume-invalid-resumes.md)
- [A resume that had worked was reported as REVOKED](resume-revoked-resumed.md)
- [`rotate signing retire` passed before a restore could do without the old keys](retire-passes-before-the-store-has-it.md)
- [A key was reported retired while it was still the active one](retire-without-use.md)
- [A retired signing key stayed in the operator's directory](retired-signing-key-stays-in-directory.md)
- [An unchanged retry got 422 after two more changes of the settings](retry-422-after-settings.md)
- [A retry after a followed 307 got `KEY_REUSED`](retry-after-307-gets-422.md)
- [The retry of a redirected request got `KEY_REUSED` once its root was archived, or if its location was long](retry-after-307-of-archived-root.md)
- [A retry after a 307 that led to a job never got its answer](retry-after-307-to-a-job-never-replays.md)
- [A retry was led to a location that had not taken its key](retry-after-changing-307-gets-422.md)
- [A hundred amendments made a certificate unobtainable](revisions-outgrow-a-frame.md)
- [Revoking a key on old disks hid the control group's rollback](revoke-hides-control-rollback.md)
- [A revoke with a request id was dropped if its caller hung up during an election](revoke-with-id-dropped-at-hang-up.md)
- [A revoked API key started an epoch, and got its token](revoked-key-gets-new-root.md)
- [A revoked key got profiles from a node that was cut off](revoked-key-profiles-cut-off-node.md)
- [A revoked key still got certificates on an open stream](revoked-key-stream.md)
- [A River job completed without the rest of its worker](river-job-completes-without-its-rest.md)
- [A failed River job with `--no-effects` was marked completed](river-no-effects-failure-completes.md)
- [A kind in OnlyAct started its worker after the revoke](river-only-act-runs-after-revoke.md)
- [A repeated River insert was refused if only one of the two was scheduled](river-rescheduled-twin-refused.md)
- [A River worker's error after a successful Act was dropped](river-result-lost-after-act.md)
- [A River job's failed step was settled as committed](river-resumable-step.md)
- [A River job completed without acting, after a 429 or a 503 in a resumable step](river-step-skips-unprocessed-act.md)
- [A River job with unreadable arguments held its revoke](river-unreadable-arguments-hold-revoke.md)
- [A River worker's own middleware ran outside the permit](river-worker-middleware.md)
- [A rollback of every replica that no archive has seen](rollback-without-a-witness.md)
- [A root's id was read as a token](root-id-read-as-secret.md)
- [A rotation during an upgrade wrote keys that old nodes could not read](rotate-in-upgrade-stops-old-nodes.md)
- [A secret that was changed to another tenant's ended permits](rotated-secret-asks-wrong-tenant.md)
- [A running copy of PostgreSQL was taken for the original](running-copy-is-taken-for-the-original.md)
- [A running job was `committed` at one 400](running-job-ends-at-a-400.md)
- [`safe-to-restart` said yes while another member was stopping](safe-to-restart-beside-stopping-node.md)
- [`safe-to-restart` said yes although the two remaining members could not reach each other](safe-to-restart-with-broken-link.md)
- [A scope of every request and every tool covered atomic effects](scope-covers-atomic-effects.md)
- [Scopes saw another path than the API did](scope-matches-another-path.md)
- [One root's scoped spawns stalled every other root's](scoped-spawns-stall-others.md)
- [A revoke failed if the client's URL was a load balancer](sdk-balancer-breaks-revoke.md)
- [A Python or TypeScript guard failed at a dead node, and tried no other](sdk-guard-fails-at-dead-node.md)
- [Python and TypeScript dropped the URLs that they were given](sdk-ignores-given-url.md)
- [Python and TypeScript lost a service whose nodes were replaced](sdk-loses-replaced-nodes.md)
- [Refreshing the map delayed revokes at the operator port](sdk-refresh-stalls-revokes.md)
- [An act that reported the status 0 was committed](sdk-status-0-is-committed.md)
- [A guard's second `Close` said that all was settled](second-close-says-all-is-settled.md)
- [A node that crashes while another is down waits for it](second-crash-waits-for-a-person.md)
- [A service's other resolver voided pgguard's attempts](second-resolver-voids-transactions.md)
- [A corrected move forgot where the nodes were writing](second-set-forgets-old-place.md)
- [Only the first token on a line was revoked](second-token-on-a-line.md)
- [Nodes that were started before `bootstrap` got advice that went in a circle](serve-before-bootstrap.md)
- [A new service had two replicas of a partition on one machine](service-add-two-replicas-on-one-machine.md)
- [A second wrong address passed while its partition held an election](set-address-during-an-election.md)
- [Revoking many holders of the same carriers stalled other roots](shared-carriers-revoke-stalls-others.md)
- [Two logs that had lost their ends followed a member that lagged](short-logs-follow-lagging-member.md)
- [An event was taken for a repeat of one of another type](signal-of-another-kind-taken-for-repeat.md)
- [A provider's event acted again after a restore](signal-repeats-after-restore.md)
- [A provider's event acted again after the upgrade from version 3](signal-repeats-after-upgrade.md)
- [A signal that was sent again had no report, or part of one](signal-retry-loses-report.md)
- [A signal that was sent again after a 503 revoked later roots](signal-retry-takes-later-roots.md)
- [Another partition's outage stalled a rebound carrier's reads for 15 s](silent-partition-stalls-reads.md)
- [Any node could read the whole audit log](sink-reads-the-audit-log.md)
- [Slips at the command line exited 0](slips-exit-0.md)
- [A slow answer with a length had no receipt](slow-answer-has-no-receipt.md)
- [On slow disks, a clean stop still ended calls as unknown](slow-commit-outlasts-handover.md)
- [A node behind a slow link never caught up](slow-link-snapshots.md)
- [A SOAP request with one boundary was refused](soap-boundary-refused.md)
- [A sink with no replica refused its own disk after a swap was undone](spare-refuses-own-disk-after-swap.md)
- [Disks that were rolled back one machine after another skipped the rollback check](staggered-rollback.md)
- [`--out` left a lost cluster's certificate as the proof of a pending epoch](stale-final-beside-provisional.md)
- [A node that missed a change served by the old settings](stale-node-serves-by-old-settings.md)
- [`safe-to-restart` said yes while a follower's disk was stalled](stalled-disk-safe-to-restart.md)
- [A node needs more memory to start than to serve](start-exceeds-memory-limit.md)
- [With one broken link, `status` called a serving node silent](status-calls-linked-node-dead.md)
- [`status` forgot a missed signal while the store was down](status-forgets-miss-without-store.md)
- [A call about a healthy shard's root failed for another shard's fault](stop-by-name-needs-other-shard.md)
- [Fetching a certificate made a suspect shard acknowledge a revoke](suspect-shard-acknowledges.md)
- [A very late copy of a Suspend acted again](suspend-repeats-when-very-late.md)
- [After a suspension, a guard returned an empty result](suspension-empties-guard-result.md)
- [Swapped nodes passed for a repeat if the first had once been a member](swapped-move-from-former-member.md)
- [After a suspension, activities started again with other arguments](temporal-arguments-change-under-suspension.md)
- [A child's start waited up to 512 s after a resume](temporal-child-waits-after-resume.md)
- [A closing workflow lost signals while the authority was out of reach](temporal-closing-run-drops-signals.md)
- [A revoked parent that continued as new ended its rebound child](temporal-continuing-parent-ends-rebound-child.md)
- [A header that was copied from a history worked for any workflow](temporal-copied-header.md)
- [A revoked Temporal parent's `defer cancel()` cancels its rebound child](temporal-deferred-cancel-ends-rebound-child.md)
- [Workflows retried a token that would never work again](temporal-ended-token-retries-for-ever.md)
- [A Go workflow that started children from coroutines was stuck](temporal-go-child-start-panics.md)
- [In Go, a codec that is keyed by the activity could not read its result](temporal-keyed-codec.md)
- [A local activity took another's carrier after a crash](temporal-local-activity-repeats-after-kill.md)
- [A Go workflow whose converter takes no text was stuck](temporal-mark-needs-a-string-converter.md)
- [An application's own failure of the type SUSPENDED was run again for ever](temporal-own-suspended-error-loops.md)
- [The sweeper cancels a rebound Temporal activity, through its workflow](temporal-rebound-activity-is-cancelled.md)
- [The sweeper cancelled a rebound child, through its parent](temporal-rebound-child-is-cancelled.md)
- [A rebound workflow's running activity stopped with the first root](temporal-rebound-workflows-running-activity.md)
- [A new workflow got the carrier of a finished one with the same id](temporal-reused-id-gets-old-carrier.md)
- [A rolling deployment of Go workers left a run that could not be replayed](temporal-rolling-workers-wedge-run.md)
- [One silent shard delayed the cancellation of every workflow](temporal-silent-shard-stalls-sweeper.md)
- [A Temporal activity that paid under a root it was rebound to paid again](temporal-successor-pays-twice.md)
- [A local activity waited out its pause at its third long suspension](temporal-third-suspension-waits.md)
- [A timer won against an activity that had finished before it](temporal-timer-beats-finished-activity.md)
- [A TypeScript child started with what its arguments held later](temporal-ts-child-gets-later-arguments.md)
- [A TypeScript worker never ran the activities of a later plugin](temporal-ts-plugin-activities-never-run.md)
- [A watch panicked a Go workflow whose worker wraps activities' futures](temporal-wrapped-future-panics-watch.md)
- [Three wrong answers that testers of the clients had only read](three-leads-of-the-clients.md)
- [A Global Token Revocation cut nothing while the authority waited for the archive](token-revocation-cuts-nothing-while-suspect.md)
- [A trailing slash widened a scope](trailing-slash-widens-scope.md)
- [`protectedFetch` corrupted a form after a 307 or 308](ts-protected-fetch-307-breaks-form.md)
- [`protectedFetch` ignored its signal once the answer had begun](ts-protected-fetch-loses-abort.md)
- [An undefined label widened a revoke to a whole team](ts-undefined-label.md)
- [Two copies of the directory each sent the operator to the other](two-copies-refuse-each-other.md)
- [Two copies of the directory rotate to the same revision](two-copies-same-revision.md)
- [Two promotions gave one identity](two-promotions-one-identity.md)
- [A request that needed two archived epochs was never answered](two-recalls-never-meet.md)
- [Four places took the store's state for granted](unchecked-answers-of-the-store.md)
- [An answer whose charset is in no registry was withheld](unknown-charset-loses-answer.md)
- [The resolver was asked as another tenant](unmarked-key-asks-wrong-tenant.md)
- [An answer that the proxy had not kept hid its job](unread-answer-hides-job.md)
- [A bad sector on one member and an empty disk on another stop the group](unread-segment-and-empty-disk-wait.md)
- [A node deleted a segment that it could not read, before it had the entries again](unread-segment-deleted-before-catching-up.md)
- [An old disk lowered the floor of an unread segment](unread-segment-floor-falls.md)
- [A passing error of a store lost the last confirmed effect](unread-store-loses-last-entry.md)
- [A bad sector in the log keeps a node from starting](unreadable-log-stops-start.md)
- [One unreadable page of the control group's log stopped all restore points](unreadable-page-stops-points.md)
- [A distrusted key that was not yet retired came back into trust.json](unretired-key-returns-to-trust-file.md)
- [Upgrading all of a service's nodes at once strands a proxy's calls](upgrade-at-once-strands-call.md)
- [A key that was rotated under an earlier release is not masked after the upgrade](upgrade-forgets-former-secret.md)
- [In a rolling upgrade, an old leader could not follow a newer proxy's job](upgrade-leaves-jobs-unfollowed.md)
- [An upgraded node without room for a snapshot waits for a person](upgrade-needs-room-for-snapshot.md)
- [An attempt that a node of 0.4.0 left open holds its revoke after the upgrade](upgraded-follower-never-voids.md)
- [A node voided an attempt at another upstream than it had gone to](upgraded-follower-voids-at-other-upstream.md)
- [A group stays leaderless after its last member was upgraded](upgraded-group-still-wants-vouch.md)
- [A slow upload was admitted by the old settings](upload-outlasts-service-set.md)
- [An answer in UTF-16 showed the credential](utf16-answer-shows-credential.md)
- [A varying prefix made an allowed tenant's header count for nothing](varying-prefix-swallows-tenant-header.md)
- [`node vouch` could not reach a node that was moved with `--offline`](vouch-after-offline-move.md)
- [Withdrawing a declaration stranded the calls that were under way](withdrawn-declaration-strands-reads.md)
- [A header that 0.4.0 made varying changed keys when it counted again](withdrawn-varying-header-pays-twice.md)
- [A secret in XML's wrapped base64 leaked if the answer was split there](xml-wrapped-secret-split.md)
