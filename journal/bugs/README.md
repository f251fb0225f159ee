# Bugs, by area

Each entry has a status on its third line. A bug is *open*, *fixed in part*, *assumed* if no fix can exist and
[the promises](../../docs/promises.md#what-every-promise-assumes) leave it out, or *fixed*.
An entry describes the code of its own time. `go test ./test/layout -update` writes this page.

## archive

| bug | status |
|---|---|
| [An idle group repairs a loss in the store only once every group answers](archive/idle-group-waits-to-repair.md) | open |
| [A restore lacked amendments from before the time that it called known](archive/restore-lacks-known-amendment.md) | fixed in part |
| [After a restore, an `unknown` row cannot be amended](archive/restored-unknown-cannot-be-amended.md) | assumed |
| [A rollback of every replica that no archive has seen](archive/rollback-without-a-witness.md) | assumed |
| [`archive set --accept-loss` did nothing if the new place was a backup](archive/accept-loss-ignored-for-a-backup.md) | fixed |
| [`--accept-loss` at the same location did not say to run it again](archive/accept-loss-in-place-says-nothing.md) | fixed |
| [After an accepted loss, lists of roots failed for good](archive/accepted-loss-breaks-lists.md) | fixed |
| [GetActivity counted too few calls of a root that left during the call](archive/activity-of-an-archived-root.md) | fixed |
| [Amended rows were plain `unknown` again once their root had left](archive/amended-list-forgotten-in-archive.md) | fixed |
| [An amendment got no revision until somebody asked](archive/amendment-lost-in-restore.md) | fixed |
| [Nodes with users of their own could not share a directory](archive/archive-directory-users.md) | fixed |
| [With the store down, a token was called stopped while its call could land](archive/archived-token-called-stopped.md) | fixed |
| [After an accepted loss, `audit` failed for good](archive/audit-fails-after-accepted-loss.md) | fixed |
| [A restored audit log lacked its first events, and an incident crashed the shard](archive/audit-gap-crashes-restore.md) | fixed |
| [After an accepted loss, `archive check` exited 3 for good](archive/check-fails-for-good-after-accepted-loss.md) | fixed |
| [Without a retired key, `archive check` never found the archive sound](archive/check-never-sound-without-retired-key.md) | fixed |
| [Commands blamed a timeout when the archive lacked a root](archive/commands-hide-missing-archive.md) | fixed |
| [The query of a job's URL from 0.3.0 reached the archive](archive/control-log-archives-old-job-query.md) | fixed |
| [Decay goes unseen, and rows of version 1 are only partly checked](archive/decay-and-first-format.md) | fixed |
| [One down partition kept a whole shard out of the restore points](archive/down-partition-stops-restore-points.md) | fixed |
| [A restore that met a full disk blocked every later one](archive/failed-claim-blocks-restore.md) | fixed |
| [A node never stopped while the archive's directory hung](archive/hung-directory-blocks-stop.md) | fixed |
| [Showing an incident after an accepted loss killed the authority's nodes](archive/incident-of-lost-block-panics.md) | fixed |
| [After an accepted loss, an incident with a lost root could not be shown or searched](archive/incidents-fail-after-accepted-loss.md) | fixed |
| [A restore forgot which keys had used a live root](archive/issuer-lost-in-restore.md) | fixed |
| [A restore's "known until" fell far behind in rolling restarts](archive/known-until-lags.md) | fixed |
| [Old roots left for the archive before they were indexed](archive/labels-lost-after-upgrade.md) | fixed |
| [A member that stayed up, and lagged, let two rolled-back members skip the check](archive/lagging-member-clears-rollback.md) | fixed |
| [After a rotation, a restore still needed the leaked signing key](archive/leaked-key-ends-restores.md) | fixed |
| [A limited revoker needed the archive to cut live roots](archive/limited-revoker-needs-archive.md) | fixed |
| [A limited revoker could not revoke while the store was down](archive/limited-revoker-needs-store.md) | fixed |
| [Losing generation.json ended the archive](archive/lost-claim-ends-archive.md) | fixed |
| [After a change of leader, a pack that the store lost was not uploaded again](archive/lost-pack-after-restart.md) | fixed |
| [`status` said that a restore point had been read back, after its store had gone](archive/lost-point-called-whole.md) | fixed |
| [A moved archive was called sound before it had the last packs](archive/move-called-sound-too-early.md) | fixed |
| [The note of an archive's move refused good restores](archive/move-note-refused-good-restores.md) | fixed |
| [After the newest disks were put back, other nodes ignored the group's leaders](archive/newest-disks-are-ignored.md) | fixed |
| [`status` was healthy although a node had missed `archive set`](archive/node-without-archive-is-healthy.md) | fixed |
| [A restore from 0.4.0's archive did not say that open calls are missing](archive/old-archive-lacks-open-calls-unsaid.md) | fixed |
| [An old cluster that cannot reach the store runs on beside its restore](archive/old-cluster-runs-on.md) | fixed |
| [An old root was found only by the exact case of an address](archive/old-roots-by-exact-case.md) | fixed |
| [With an old trust file, `--older-point` left out history that was whole](archive/older-point-skips-whole-history.md) | fixed |
| [A restore had no trace of an open permit](archive/open-permit-vanishes.md) | fixed |
| [One late spawn under a large archived root panicked each leader](archive/recall-of-large-epoch-crashes.md) | fixed |
| [Receipt ids began again at 1 after a restore](archive/receipt-ids-repeat.md) | fixed |
| [A leaked key that was removed from the trust file was believed again](archive/removed-key-comes-back.md) | fixed |
| [A restart put the note of a move into a backup at the archive's old place](archive/restart-notes-backup-at-old-place.md) | fixed |
| [A restore said that a whole ledger lacked rows](archive/restore-calls-whole-ledger-missing.md) | fixed |
| [A restore dropped allow lists, providers and undelivered events](archive/restore-drops-restrictions-and-events.md) | fixed |
| [A restore dropped the audit log's events about the cluster's setup](archive/restore-drops-setup-events.md) | fixed |
| [A restore dropped the audit log's reports on providers' signals](archive/restore-drops-signal-reports.md) | fixed |
| [A restore changed upstream keys, so a repeat paid twice](archive/restore-forgets-header-lists.md) | fixed |
| [A restore from the place that the archive had left lacked all later history](archive/restore-from-former-place.md) | fixed |
| [A restore in the middle of a move called rows lost that the old place had](archive/restore-in-a-move-hides-old-place.md) | fixed |
| [A restore printed the old upstream's resolver for the new one](archive/restore-prints-old-resolver.md) | fixed |
| [After a restore, a report hid that a rebound carrier's call might still land](archive/restore-report-hides-open-call.md) | fixed |
| [A restore brought back a declaration that had been withdrawn](archive/restore-revives-declaration.md) | fixed |
| [A restore took nothing over, and said that the old tokens were dead](archive/restore-takes-nothing-over.md) | fixed |
| [`verify` called a restored root's final revoke pending](archive/restored-bundle-called-pending.md) | fixed |
| [A restored certificate named a holder that the restore lacked](archive/restored-certificate-names-lost-holder.md) | fixed |
| [`verify` called a restored cluster's own export forged](archive/restored-export-fails-verify.md) | fixed |
| [After a restore, an amendment denied that the effect existed](archive/restored-unknown-not-found.md) | fixed |
| [`rotate signing retire` passed before a restore could do without the old keys](archive/retire-passes-before-the-store-has-it.md) | fixed |
| [The retry of a redirected request got `KEY_REUSED` once its root was archived, or if its location was long](archive/retry-after-307-of-archived-root.md) | fixed |
| [Revoking a key on old disks hid the control group's rollback](archive/revoke-hides-control-rollback.md) | fixed |
| [A corrected move forgot where the nodes were writing](archive/second-set-forgets-old-place.md) | fixed |
| [Disks that were rolled back one machine after another skipped the rollback check](archive/staggered-rollback.md) | fixed |
| [Fetching a certificate made a suspect shard acknowledge a revoke](archive/suspect-shard-acknowledges.md) | fixed |
| [A request that needed two archived epochs was never answered](archive/two-recalls-never-meet.md) | fixed |
| [Four places took the store's state for granted](archive/unchecked-answers-of-the-store.md) | fixed |
| [One unreadable page of the control group's log stopped all restore points](archive/unreadable-page-stops-points.md) | fixed |

## authority

| bug | status |
|---|---|
| [No certificate just after an acknowledgement](authority/no-certificate-after-acknowledgement.md) | open |
| [An amended effect was offered for amending again](authority/amend-lists-amended.md) | fixed |
| [An early amendment left lists stale](authority/amended-before-final.md) | fixed |
| [An amendment gave no event](authority/amendment-gets-no-revision.md) | fixed |
| [A block revoked newer roots, and called them live](authority/block-calls-revoked-roots-live.md) | fixed |
| [A label in the other Unicode form matched nothing](authority/block-unicode-form.md) | fixed |
| [A bundle passed with data in a directory's entry](authority/bundle-hides-data-in-a-directory.md) | fixed |
| [A root was called stopped while its earlier epoch was forced, or hidden from a limited key](authority/earlier-epoch-called-stopped.md) | fixed |
| [A request id that had matched nothing was forgotten](authority/empty-first-set-not-fixed.md) | fixed |
| [An empty scope was no limit at all](authority/empty-scope.md) | fixed |
| [An empty field widened a revoke, a suspension or a resume](authority/empty-selector-field-widens.md) | fixed |
| [A search for a root that had finished found none of its incidents](authority/finished-root-hides-its-incident.md) | fixed |
| [A list of incidents since before 1970 never ended](authority/incidents-before-1970-spin.md) | fixed |
| [A list of incidents until a time counted later cuts](authority/incidents-until-counts-later-cuts.md) | fixed |
| [A resume answered INVALID after it had let roots run](authority/invalid-resume-resumes.md) | fixed |
| [A revoke got `KEY_REUSED`, and its block stood](authority/key-reused-leaves-block.md) | fixed |
| [A label's name in the other Unicode form was missed by a revoke and its block](authority/label-name-in-other-unicode-form.md) | fixed |
| [A leaked token was called stopped while its call could land](authority/leaked-token-exit-0.md) | fixed |
| [A finished run that had left was missing from its incident](authority/left-root-escapes-incident.md) | fixed |
| [A limited revoker that could read all stopped nothing by label](authority/limited-revoker-with-auditor.md) | fixed |
| [During an upgrade, a list by a label with K missed a root that had the Kelvin sign](authority/list-misses-kelvin-sign.md) | fixed |
| [Page tokens named other issuers' roots](authority/page-token-names-foreign-roots.md) | fixed |
| [A pending revoke hid a failure from scripts](authority/pending-hides-exit-1.md) | fixed |
| [A pending revoke did not name a carrier that went on](authority/pending-report-names-no-survivor.md) | fixed |
| [After a restore, a root whose revoke was pending had no incident](authority/pending-revoke-loses-its-incident.md) | fixed |
| [The Go client's RebindBatch denied a rebind that had happened](authority/rebind-batch-denies-earlier-attempt.md) | fixed |
| [The Go client's Rebind denied what it had rebound](authority/rebind-forgets-earlier-attempts.md) | fixed |
| [A refused `permit abandon` had abandoned a permit](authority/refused-abandon-abandons.md) | fixed |
| [An `Unblock` got `NOT_FOUND`, and lifted a new block at one shard](authority/refused-unblock-lifts-block.md) | fixed |
| [A revoke of exact epochs did not read its request id](authority/request-id-of-exact-epochs.md) | fixed |
| [The same revoke again cut newer roots at a shard that had been silent](authority/rerun-cuts-newer-roots.md) | fixed |
| [After a restore, the same `revoke --out` destroyed the saved certificate](authority/rerun-overwrites-final-certificate.md) | fixed |
| [A resume of two roots answered INVALID, and one ran again](authority/resume-invalid-resumes.md) | fixed |
| [A resume that had worked was reported as REVOKED](authority/resume-revoked-resumed.md) | fixed |
| [A revoke with a request id was dropped if its caller hung up during an election](authority/revoke-with-id-dropped-at-hang-up.md) | fixed |
| [A root's id was read as a token](authority/root-id-read-as-secret.md) | fixed |
| [A scope of every request and every tool covered atomic effects](authority/scope-covers-atomic-effects.md) | fixed |
| [Only the first token on a line was revoked](authority/second-token-on-a-line.md) | fixed |
| [Slips at the command line exited 0](authority/slips-exit-0.md) | fixed |
| [`--out` left a lost cluster's certificate as the proof of a pending epoch](authority/stale-final-beside-provisional.md) | fixed |
| [A call about a healthy shard's root failed for another shard's fault](authority/stop-by-name-needs-other-shard.md) | fixed |
| [A very late copy of a Suspend acted again](authority/suspend-repeats-when-very-late.md) | fixed |

## mcp

| bug | status |
|---|---|
| [A stdio server's list of tools once did not come](mcp/mcp-listing-hung-once.md) | open |
| [A revoke locked a rebound carrier out of a stdio server](mcp/mcp-rebound-carrier-locked-out.md) | fixed in part |
| [Helpers that the gateway did not wait for](mcp/mcp-unseen-helpers.md) | assumed |
| [`--finished-within` ended a running MCP task whose announcement was lost](mcp/finished-within-ends-task-with-lost-answer.md) | fixed |
| [A gateway that was given another tool server kept the service's declarations](mcp/gateway-upstream-keeps-declarations.md) | fixed |
| [A service stayed held after `service set` had ended](mcp/hold-outlives-its-command.md) | fixed |
| [`make independent-check` failed at the MCP gateway](mcp/independent-check-fails-at-the-gateway.md) | fixed |
| [A tool that had acted was certified as refused](mcp/mcp-acted-but-refused.md) | fixed |
| [After a short suspension, a carrier's quick MCP calls waited for its longest](mcp/mcp-brief-suspension-stalls-parallel-calls.md) | fixed |
| [A clean stop of the gateway lost the outcomes of finished tasks](mcp/mcp-clean-stop-strands-finished-task.md) | fixed |
| [With no `--lock-file`, a gateway's crash left its revokes to a person](mcp/mcp-crash-without-lock-file-holds-revoke.md) | fixed |
| [A declared time ended the permit of a helper that could not be killed](mcp/mcp-declared-time-ends-hold-of-live-helper.md) | fixed |
| [An empty cursor hid the rest of a server's tools](mcp/mcp-empty-cursor-ends-list.md) | fixed |
| [A hold under which no helper ran was committed after a crash](mcp/mcp-empty-hold-committed-after-crash.md) | fixed |
| [A tool server's JSON-RPC error had no receipt](mcp/mcp-error-has-no-receipt.md) | fixed |
| [The gateway could not read every event stream](mcp/mcp-event-stream-forms.md) | fixed |
| [A full gateway killed a revoked root's running task](mcp/mcp-evicted-task-loses-outcome.md) | fixed |
| [A lock that only looked crashed hid a real crash](mcp/mcp-failed-start-hides-crashed-lock.md) | fixed |
| [A revoke that met a starting stdio process did not wait for its helpers](mcp/mcp-fence-during-start-leaves-helper.md) | fixed |
| [A declaration about one MCP error ended permits after every other](mcp/mcp-final-status-covers-timeouts.md) | fixed |
| [The gateway masked no former secret](mcp/mcp-former-secret-not-masked.md) | fixed |
| [A restart took a killed supervisor for proof that its helpers were dead](mcp/mcp-helper-outlives-killed-supervisor.md) | fixed |
| [A hold that a person settled before its call left later helpers uncovered](mcp/mcp-hold-settled-before-its-call.md) | fixed |
| [Resting carriers used up the gateway's CPU](mcp/mcp-idle-holds-stall-other-roots.md) | fixed |
| [A lock file on a volume proved nothing after a `chown`](mcp/mcp-lock-on-a-volume-proves-nothing.md) | fixed |
| [One root's long MCP call makes another root's polls fail](mcp/mcp-long-call-refuses-other-polls.md) | fixed |
| [The gateway panicked when a task's session was lost](mcp/mcp-lost-session-panics.md) | fixed |
| [A gateway with `--no-helpers` got an unknown row for helper processes](mcp/mcp-no-helpers-start-is-unknown.md) | fixed |
| [A null progress token got no answer](mcp/mcp-null-progress-token-holds-revoke.md) | fixed |
| [In observe mode, a session server's 401 became "try again"](mcp/mcp-observe-401-is-unavailable.md) | fixed |
| [In observe mode the gateway lent its credential to anyone](mcp/mcp-observe-lends-credential.md) | fixed |
| [A tool that threw a parse error after acting was certified as refused](mcp/mcp-parse-error-after-acting.md) | fixed |
| [A helper relied on the permit of a read, which a declaration ended](mcp/mcp-read-leaves-helper-uncovered.md) | fixed |
| [A startup worker had no hold if a call with no effects started its process](mcp/mcp-read-starts-uncovered-worker.md) | fixed |
| [A rebound carrier did not get the result of the task for which a revoke waited](mcp/mcp-rebound-carrier-loses-task-result.md) | fixed |
| [After an overlapping deploy, a crashed gateway's restart took another default lock](mcp/mcp-restart-takes-another-default-lock.md) | fixed |
| [A plain result with a task member was taken for a task](mcp/mcp-result-with-task-field.md) | fixed |
| [A call that met a suspension was not answered after the resume](mcp/mcp-resumed-call-hangs-at-shared-process.md) | fixed |
| [A resumed root lost its process as soon as it started a helper](mcp/mcp-resumed-root-loses-process.md) | fixed |
| [A task's id that was given out again showed a sibling's result](mcp/mcp-reused-id-gives-siblings-result.md) | fixed |
| [A revoke made a task act on a sample that the gateway had made up](mcp/mcp-revoke-feeds-task-a-sample.md) | fixed |
| [A revoke killed the task of a rebound carrier](mcp/mcp-revoke-kills-rebound-carriers-task.md) | fixed |
| [A task that waited for a sample held its revoke](mcp/mcp-sampling-task-holds-revoke.md) | fixed |
| [A carrier with a scope could steer a sibling's task of any tool](mcp/mcp-scope-skips-task-calls.md) | fixed |
| [One `permit settle` refused a hold whose call it also named](mcp/mcp-settle-list-refuses-its-hold.md) | fixed |
| [A person settled a finished MCP call, and its helper acted after the acknowledgement](mcp/mcp-settled-call-beside-rebound-sibling.md) | fixed |
| [A hold that a person had settled still covered later helpers](mcp/mcp-settled-hold-still-covers.md) | fixed |
| [A task that a person settled left its helper with no hold](mcp/mcp-settled-task-leaves-helper-uncovered.md) | fixed |
| [Another root's child process cost a fenced call its answer](mcp/mcp-shared-call-stranded-by-anothers-child.md) | fixed |
| [A hold that a person had settled still covered new helpers](mcp/mcp-shared-helper-outlives-second-root.md) | fixed |
| [A spare permit held a revoke although the owner had ruled helpers out](mcp/mcp-spare-outlasts-its-call.md) | fixed |
| [A stdio server's worker acted after the acknowledgement](mcp/mcp-startup-helper-acts-after-ack.md) | fixed |
| [A task's helper acted after the acknowledgement, once its supervisor was killed](mcp/mcp-tasks-helper-outlives-killed-supervisor.md) | fixed |
| [The ledger had committed `helper processes` of a server that never had one](mcp/mcp-threads-pass-for-helpers.md) | fixed |
| [A helper that a timed-out MCP call started had no hold](mcp/mcp-timed-out-call-leaves-helper-uncovered.md) | fixed |
| [A list of tools without a token was refused after observe mode](mcp/mcp-tools-list-refused-after-observe.md) | fixed |
| [The helper of a task that nobody asked for acted after the acknowledgement](mcp/mcp-unasked-task-leaves-helper-uncovered.md) | fixed |
| [Another task with the same id could settle a permit](mcp/mcp-undated-task-settled-by-another.md) | fixed |

## operating

| bug | status |
|---|---|
| [`status` and `safe-to-restart` took a node that answers for fit](operating/answering-is-not-fitness.md) | fixed |
| [A busy node was taken for stopped, and cut off from its calls](operating/busy-node-taken-for-stopped.md) | fixed |
| [Four commands left something out](operating/commands-leave-things-unsaid.md) | fixed |
| [The console stopped the wrong agents, or said what was not so](operating/console-untruths.md) | fixed |
| [dev deleted the operator's new key](operating/dev-forgets-new-operator-key.md) | fixed |
| [dev overwrote its only operator key](operating/dev-loses-operator-key.md) | fixed |
| [A distrusted key came back into trust.json](operating/distrusted-key-returns-to-trust-file.md) | fixed |
| [A distrusted key of a lost cluster came back into trust.json](operating/earlier-key-returns-to-trust-file.md) | fixed |
| [A node died, or froze, with the reader of its log](operating/log-reader-gone.md) | fixed |
| [A node whose log was not being read froze its replicas](operating/log-reader-stalled.md) | fixed |
| [Moving nodes back after `set-address --offline` stopped every service](operating/moving-back-after-offline-move.md) | fixed |
| [Commands for nodes let mistakes through](operating/node-commands-let-mistakes-through.md) | fixed |
| [A node that was removed elsewhere still got new keys](operating/node-removed-elsewhere-stays-in-plan.md) | fixed |
| [`archive set` took an unknown CA for a cluster that is down](operating/old-directory-after-tls-rotation.md) | fixed |
| [`set-address --offline` in an old copy undoes a rotation](operating/old-directory-offline-address.md) | fixed |
| [`node replace` in an old copy removed the node, and then failed at every repeat](operating/old-directory-replace-never-ends.md) | fixed |
| [An old copy of the directory undid a rotation](operating/old-directory-undoes-rotation.md) | fixed |
| [`archive set` in an old copy undoes a rotation while the cluster is down](operating/old-directory-while-down.md) | fixed |
| [`archive set` took a refused API key for a cluster that is down](operating/old-directory-with-revoked-key.md) | fixed |
| [Pages that disagreed with each other, or with the code](operating/pages-and-code-disagreed.md) | fixed |
| [Prune could delete a row whose permit was open](operating/prune-trusts-one-nodes-map.md) | fixed |
| [The README's go get did not give a program that builds](operating/readme-go-get.md) | fixed |
| [A refused `service add` used up the service's name](operating/refused-service-add-burns-name.md) | fixed |
| [A repeated `service add` made another key under the same id](operating/repeated-service-add-makes-other-key.md) | fixed |
| [A repeated `service add` made another key while the service had no leader](operating/repeated-service-add-without-leader.md) | fixed |
| [Replacing a running sink stranded its proxied calls](operating/replace-strands-proxied-calls.md) | fixed |
| [A node that was replaced during a move left its packs behind](operating/replaced-node-skips-move.md) | fixed |
| [A key was reported retired while it was still the active one](operating/retire-without-use.md) | fixed |
| [A retired signing key stayed in the operator's directory](operating/retired-signing-key-stays-in-directory.md) | fixed |
| [A revoked API key started an epoch, and got its token](operating/revoked-key-gets-new-root.md) | fixed |
| [A revoked key got profiles from a node that was cut off](operating/revoked-key-profiles-cut-off-node.md) | fixed |
| [A revoked key still got certificates on an open stream](operating/revoked-key-stream.md) | fixed |
| [A rotation during an upgrade wrote keys that old nodes could not read](operating/rotate-in-upgrade-stops-old-nodes.md) | fixed |
| [`safe-to-restart` said yes while another member was stopping](operating/safe-to-restart-beside-stopping-node.md) | fixed |
| [`safe-to-restart` said yes although the two remaining members could not reach each other](operating/safe-to-restart-with-broken-link.md) | fixed |
| [Nodes that were started before `bootstrap` got advice that went in a circle](operating/serve-before-bootstrap.md) | fixed |
| [A new service had two replicas of a partition on one machine](operating/service-add-two-replicas-on-one-machine.md) | fixed |
| [A second wrong address passed while its partition held an election](operating/set-address-during-an-election.md) | fixed |
| [`safe-to-restart` said yes while a follower's disk was stalled](operating/stalled-disk-safe-to-restart.md) | fixed |
| [With one broken link, `status` called a serving node silent](operating/status-calls-linked-node-dead.md) | fixed |
| [Two copies of the directory each sent the operator to the other](operating/two-copies-refuse-each-other.md) | fixed |
| [Two copies of the directory rotate to the same revision](operating/two-copies-same-revision.md) | fixed |
| [A distrusted key that was not yet retired came back into trust.json](operating/unretired-key-returns-to-trust-file.md) | fixed |
| [`node vouch` could not reach a node that was moved with `--offline`](operating/vouch-after-offline-move.md) | fixed |

## overload

| bug | status |
|---|---|
| [A broken gRPC message ended its stream before earlier calls were answered](overload/broken-message-drops-earlier-answers.md) | fixed |
| [Many clients took a crowded cluster for silent](overload/crowded-cluster-taken-for-silent.md) | fixed |
| [A gRPC message of over 32 MiB is refused with no reason](overload/huge-grpc-message-has-no-reason.md) | fixed |
| [A huge message ended its stream before earlier calls were answered](overload/huge-message-drops-earlier-answers.md) | fixed |
| [A crowded cluster did not recover from a peak](overload/no-recovery-after-peak.md) | fixed |
| [One batch of replays could ask for a reply of 264 MiB](overload/replays-have-no-bound.md) | fixed |
| [A hundred amendments made a certificate unobtainable](overload/revisions-outgrow-a-frame.md) | fixed |
| [One root's scoped spawns stalled every other root's](overload/scoped-spawns-stall-others.md) | fixed |
| [Revoking many holders of the same carriers stalled other roots](overload/shared-carriers-revoke-stalls-others.md) | fixed |
| [Another partition's outage stalled a rebound carrier's reads for 15 s](overload/silent-partition-stalls-reads.md) | fixed |

## postgres-and-river

| bug | status |
|---|---|
| [Behind PgBouncer, a stopped process holds up a revoke](postgres-and-river/pgbouncer-stopped-holder-holds-revoke.md) | open |
| [A COMMIT that was cancelled before its standby had it was confirmed](postgres-and-river/cancelled-commit-before-standby.md) | fixed |
| [A guard's Close did not order its settlements before its return](postgres-and-river/close-without-ordering.md) | fixed |
| [An old primary's permits starved the resolver](postgres-and-river/failover-starves-resolver.md) | fixed |
| [A process that died while PostgreSQL hung left a permit for a person](postgres-and-river/pg-hang-and-restart-needs-person.md) | fixed |
| [Work that commits in plain pgx never committed under pgguard](postgres-and-river/pg-ordinary-work-never-commits.md) | fixed |
| [The mark failed effects behind a busy PgBouncer](postgres-and-river/pgbouncer-queue-fails-marked-effects.md) | fixed |
| [A River job completed without the rest of its worker](postgres-and-river/river-job-completes-without-its-rest.md) | fixed |
| [A failed River job with `--no-effects` was marked completed](postgres-and-river/river-no-effects-failure-completes.md) | fixed |
| [A kind in OnlyAct started its worker after the revoke](postgres-and-river/river-only-act-runs-after-revoke.md) | fixed |
| [A repeated River insert was refused if only one of the two was scheduled](postgres-and-river/river-rescheduled-twin-refused.md) | fixed |
| [A River worker's error after a successful Act was dropped](postgres-and-river/river-result-lost-after-act.md) | fixed |
| [A River job's failed step was settled as committed](postgres-and-river/river-resumable-step.md) | fixed |
| [A River job completed without acting, after a 429 or a 503 in a resumable step](postgres-and-river/river-step-skips-unprocessed-act.md) | fixed |
| [A River job with unreadable arguments held its revoke](postgres-and-river/river-unreadable-arguments-hold-revoke.md) | fixed |
| [A River worker's own middleware ran outside the permit](postgres-and-river/river-worker-middleware.md) | fixed |
| [A running copy of PostgreSQL was taken for the original](postgres-and-river/running-copy-is-taken-for-the-original.md) | fixed |
| [A service's other resolver voided pgguard's attempts](postgres-and-river/second-resolver-voids-transactions.md) | fixed |
| [Two promotions gave one identity](postgres-and-river/two-promotions-one-identity.md) | fixed |

## providers

| bug | status |
|---|---|
| [A signal that was sent again after a 503 revoked later roots](providers/signal-retry-takes-later-roots.md) | assumed |
| [A 204 spared a person's roots, if its token had got a 503 for someone else](providers/bearer-for-another-subject-spares.md) | fixed |
| [An OAuth token of the type BearerToken failed every request](providers/bearertoken-type-refused.md) | fixed |
| [A healthy node spent its allowance of unchecked events on unsigned tokens](providers/healthy-node-stores-unsigned-bounds.md) | fixed |
| [The audit log had the query of a provider's keys URL](providers/provider-url-query-in-audit.md) | fixed |
| [A restart made the cluster forget a missed signal](providers/restart-clears-missed-signal.md) | fixed |
| [An event was taken for a repeat of one of another type](providers/signal-of-another-kind-taken-for-repeat.md) | fixed |
| [A provider's event acted again after a restore](providers/signal-repeats-after-restore.md) | fixed |
| [A provider's event acted again after the upgrade from version 3](providers/signal-repeats-after-upgrade.md) | fixed |
| [A signal that was sent again had no report, or part of one](providers/signal-retry-loses-report.md) | fixed |
| [`status` forgot a missed signal while the store was down](providers/status-forgets-miss-without-store.md) | fixed |
| [A Global Token Revocation cut nothing while the authority waited for the archive](providers/token-revocation-cuts-nothing-while-suspect.md) | fixed |

## proxy

| bug | status |
|---|---|
| [A plain 201 with a `Location` holds its revoke](proxy/location-of-no-job-holds-revoke.md) | open |
| [An attempt that a node of 0.4.0 left open holds its revoke after the upgrade](proxy/upgraded-follower-never-voids.md) | open |
| [Allowing a tenant's header made two tenants' payments one](proxy/allowed-tenant-header-merges-payments.md) | fixed |
| [A second boundary took an override past the check](proxy/boundary-decoy-passes-override.md) | fixed |
| [A retry through a 307 with brackets got 422 from Python's clients](proxy/bracket-in-hop-gets-422.md) | fixed |
| [A copy of a redirected request got `KEY_REUSED`, though its effect had happened](proxy/copy-of-redirected-request-gets-422.md) | fixed |
| [A `service set` just after a proxy's first start kept half of a list](proxy/early-set-forgets-configured-headers.md) | fixed |
| [After an edit of the header lists, another request got the first one's receipt](proxy/edit-undone-replays-another-request.md) | fixed |
| [A declaration about an edited upstream ended the old one's permits](proxy/edited-upstream-declaration-ends-old-permit.md) | fixed |
| [An upstream that was edited in node.json inherited another's word](proxy/edited-upstream-keeps-resolver.md) | fixed |
| [A 202 with an empty body replayed as `IN_PROGRESS`](proxy/empty-202-has-no-replay.md) | fixed |
| [Two siblings that mean two equal effects get one](proxy/equal-calls-of-siblings-are-one.md) | fixed |
| [A new `--final-status` did not end a read that had got that status](proxy/final-status-leaves-reads-open.md) | fixed |
| [`--finished-within` ended the job of a call in `--job-never`](proxy/finished-within-ends-found-job-of-job-never.md) | fixed |
| [`--finished-within` ended a running job whose 202 was lost](proxy/finished-within-ends-job-with-lost-answer.md) | fixed |
| [The declared time ended a job that was seen to run](proxy/finished-within-ends-running-job.md) | fixed |
| [The proxy cut off a read that would have ended by itself](proxy/flowing-read-cut-leaves-permit.md) | fixed |
| [A found 202 with a refused job was certified as committed](proxy/found-202-with-refused-status-is-committed.md) | fixed |
| [Going back to a proxy's first upstream gave it the other's credential](proxy/going-back-to-first-upstream.md) | fixed |
| [A change went through unchecked when its caller hung up](proxy/hang-up-skips-the-checks.md) | fixed |
| [A header that was made varying during an upgrade changed keys](proxy/header-set-in-upgrade-pays-twice.md) | fixed |
| [Changing a header's setting changed what a key stood for](proxy/header-setting-breaks-replay.md) | fixed |
| [A queued job was committed if its answer was XML, a list, or trimmed](proxy/job-in-other-format-is-committed.md) | fixed |
| [`service set --job-never` panicked an authority of 0.4.0, which could not restart](proxy/job-never-crashes-old-authority.md) | fixed |
| [A job that said "Succeeded" held its revoke, since "succeeded" was set](proxy/job-status-in-another-case.md) | fixed |
| [A job whose status was still null or absent was `committed`](proxy/job-with-no-status-yet.md) | fixed |
| [A read that started a job was taken for a poll](proxy/known-status-path-hides-new-job.md) | fixed |
| [An agent's last poll of a finished job held its revoke](proxy/late-poll-holds-revoke.md) | fixed |
| [A later `--no-effects` matched a permit's label, and not its call](proxy/later-declaration-matches-label.md) | fixed |
| [A new `--no-effects` did not end a call that was under way](proxy/later-no-effects-ends-nothing.md) | fixed |
| [Allowing a header that was left out changed keys](proxy/left-out-header-allowed-pays-twice.md) | fixed |
| [An answer with a very long `Location` left its permit open](proxy/long-location-leaves-permit-open.md) | fixed |
| [A multipart/related upload was read as JSON](proxy/multipart-related-taken-for-json.md) | fixed |
| [With both declarations, a read's error was its key's answer for good](proxy/no-effects-error-keeps-key.md) | fixed |
| [An S3 client that signs for itself could not pass in observe mode](proxy/observe-breaks-s3-signature.md) | fixed |
| [In observe mode an upload was cut off after 30 s](proxy/observe-cuts-long-upload.md) | fixed |
| [A request without a token passed the list of allowed calls](proxy/observe-passes-the-allow-list.md) | fixed |
| [In observe mode, clean answers in another charset were withheld](proxy/observe-withholds-clean-answers.md) | fixed |
| [In a rolling upgrade, a 0.4.0 leader ended a job that was not listed yet](proxy/old-leader-ends-unlisted-job.md) | fixed |
| [A request with one more header got another request's receipt](proxy/other-header-gets-first-receipt.md) | fixed |
| [A redirected request that never ran was told `committed`](proxy/other-request-told-committed.md) | fixed |
| [A decoy in Content-Type took an override past the check](proxy/override-passes-the-check.md) | fixed |
| [A plain resource with an id such as an address held its revoke](proxy/plain-id-holds-revoke.md) | fixed |
| [With a job path, plain writes lost their replays](proxy/plain-write-loses-replay.md) | fixed |
| [After an upgrade or a key's rotation, a poll held the revoke](proxy/poll-after-upgrade-holds-revoke.md) | fixed |
| [A 404 ended a job that was still running](proxy/presumed-job-ends-on-404.md) | fixed |
| [A proxy on a node with no replica of its service answered 503 for good](proxy/proxy-with-no-replica-never-serves.md) | fixed |
| [A range came with the whole object's checksum](proxy/range-keeps-whole-checksum.md) | fixed |
| [A read at the end of 303, 307 and 303 got 422 at another proxy](proxy/read-after-303-307-303-gets-422.md) | fixed |
| [A read of the cluster "may have taken effect"](proxy/read-may-have-taken-effect.md) | fixed |
| [A read that started a second job was taken for a poll of the first](proxy/read-with-more-parameters-hides-job.md) | fixed |
| [A rebound carrier's poll held its new root's revoke](proxy/rebound-poll-holds-revoke.md) | fixed |
| [A 303 and then a 307 gave `KEY_REUSED`](proxy/redirect-303-then-307-gets-422.md) | fixed |
| [A 301, a 302 or a tool's error counted as `committed`, also if nothing happened](proxy/redirect-counts-as-committed.md) | fixed |
| [Following a 303 could give `KEY_REUSED`](proxy/redirect-key-reused.md) | fixed |
| [A replaced sink passed requests without a token after `observe off`](proxy/removed-proxy-still-observes.md) | fixed |
| [A repeated 307 said `not_processed` of a key that had taken effect](proxy/repeated-307-says-not-processed.md) | fixed |
| [A node that had just started answered replays with STALE_VIEW](proxy/replay-at-a-starting-node.md) | fixed |
| [A request without a token was sent after observe mode had ended](proxy/request-outwaits-observe-mode.md) | fixed |
| [A resolver's `committed` ended a job that was still running](proxy/resolver-202-ends-running-job.md) | fixed |
| [An unchanged retry got 422 after two more changes of the settings](proxy/retry-422-after-settings.md) | fixed |
| [A retry after a followed 307 got `KEY_REUSED`](proxy/retry-after-307-gets-422.md) | fixed |
| [A retry after a 307 that led to a job never got its answer](proxy/retry-after-307-to-a-job-never-replays.md) | fixed |
| [A retry was led to a location that had not taken its key](proxy/retry-after-changing-307-gets-422.md) | fixed |
| [A running job was `committed` at one 400](proxy/running-job-ends-at-a-400.md) | fixed |
| [Scopes saw another path than the API did](proxy/scope-matches-another-path.md) | fixed |
| [A slow answer with a length had no receipt](proxy/slow-answer-has-no-receipt.md) | fixed |
| [A SOAP request with one boundary was refused](proxy/soap-boundary-refused.md) | fixed |
| [A node that missed a change served by the old settings](proxy/stale-node-serves-by-old-settings.md) | fixed |
| [A trailing slash widened a scope](proxy/trailing-slash-widens-scope.md) | fixed |
| [An answer whose charset is in no registry was withheld](proxy/unknown-charset-loses-answer.md) | fixed |
| [An answer that the proxy had not kept hid its job](proxy/unread-answer-hides-job.md) | fixed |
| [Upgrading all of a service's nodes at once strands a proxy's calls](proxy/upgrade-at-once-strands-call.md) | fixed |
| [In a rolling upgrade, an old leader could not follow a newer proxy's job](proxy/upgrade-leaves-jobs-unfollowed.md) | fixed |
| [A node voided an attempt at another upstream than it had gone to](proxy/upgraded-follower-voids-at-other-upstream.md) | fixed |
| [A slow upload was admitted by the old settings](proxy/upload-outlasts-service-set.md) | fixed |
| [A varying prefix made an allowed tenant's header count for nothing](proxy/varying-prefix-swallows-tenant-header.md) | fixed |
| [Withdrawing a declaration stranded the calls that were under way](proxy/withdrawn-declaration-strands-reads.md) | fixed |
| [A header that 0.4.0 made varying changed keys when it counted again](proxy/withdrawn-varying-header-pays-twice.md) | fixed |

## replication

| bug | status |
|---|---|
| [One member that is low on disk stops its groups' effects](replication/one-low-disk-stops-effects.md) | open |
| [A node that crashes while another is down waits for it](replication/second-crash-waits-for-a-person.md) | fixed in part |
| [A bad sector in the log keeps a node from starting](replication/unreadable-log-stops-start.md) | fixed in part |
| [A leader could panic when a sweep ended during its look at the store](replication/audit-after-a-sweep-panics.md) | fixed |
| [A backup that lacked one service could replace no dead node](replication/backup-cannot-replace-dead-node.md) | fixed |
| [One bad bit in a last batch made a node copy everything](replication/bad-last-batch-stops-effects.md) | fixed |
| [Two faults of a blob file ended the node with a panic](replication/blob-files-panic.md) | fixed |
| [Snapshots filled a disk that was over half full, at every start](replication/catch-up-fills-disk.md) | fixed |
| [After a node had caught up under a memory limit, the cluster refused all effects](replication/catch-up-holds-memory.md) | fixed |
| [A replica never catches up if too much log passes during each snapshot](replication/catch-up-never-ends.md) | fixed |
| [One upgraded node, and then a clean stop and start of all, needs a vouch](replication/clean-stop-after-canary-wants-vouch.md) | fixed |
| [A cleanly restarted member waits for a move's target](replication/clean-stop-during-move-waits.md) | fixed |
| [The control state could outgrow an entry](replication/control-state-outgrows-an-entry.md) | fixed |
| [A corrupt block in a blob file made a node panic at every start](replication/corrupt-blob-rewrite-panics.md) | fixed |
| [Status did not name a damaged disk, and the log named a sound one](replication/damaged-disk-not-in-status.md) | fixed |
| [A deposed leader covered an unread segment](replication/deposed-leader-covers-unread-segment.md) | fixed |
| [A group waited for a vouch in the upgrade, and status did not say so](replication/doubted-disk-not-in-status.md) | fixed |
| [Logs that had lost their end passed for whole](replication/emptied-logs-forget.md) | fixed |
| [After two authority nodes had moved, one empty disk kept the cluster down](replication/empty-disk-after-moves-stops-authority.md) | fixed |
| [A node with an empty disk could not notice an edited upstream](replication/empty-disk-misses-edited-upstream.md) | fixed |
| [A failed checkpoint write hung the node, and SIGTERM no longer worked](replication/failed-checkpoint-hangs.md) | fixed |
| [On a far link, a snapshot's chunks shrank to their least](replication/far-link-snapshots-crawl.md) | fixed |
| [A witness that was vouched past kept a farewell, and let an old disk join](replication/farewell-outlives-a-vouch.md) | fixed |
| [During the upgrade, another cluster's disk of 0.4.0 still joined](replication/foreign-disk-joins-in-the-upgrade.md) | fixed |
| [A foreign disk of release 0.4.0 still joined an upgraded cluster](replication/foreign-disk-joins-upgraded.md) | fixed |
| [A node on another cluster's data directory joined, led, and lost confirmed effects](replication/foreign-disk-joins.md) | fixed |
| [Another cluster's log with one entry more led, if the whole group restarted in the upgrade](replication/foreign-disk-leads-after-restart.md) | fixed |
| [Another cluster's disk led if all the members were upgraded at once](replication/foreign-disk-leads-when-all-are-upgraded.md) | fixed |
| [Another cluster's log of equal length joined during the upgrade](replication/foreign-disk-of-equal-length.md) | fixed |
| [Another cluster's disk leads if its commands are in other terms](replication/foreign-disk-of-other-terms-leads.md) | fixed |
| [Another cluster's disk still passed by term and index alone](replication/foreign-disk-passes-by-position.md) | fixed |
| [A clean stop ends calls at other nodes as unknown](replication/handover-loses-answers.md) | fixed |
| [A small memory limit left no room for one large request](replication/large-payload-under-memory-limit.md) | fixed |
| [A node stayed low on memory after the memory was free](replication/low-memory-outlasts-its-cause.md) | fixed |
| [An old disk spoke for a log that had lost its end](replication/old-disk-covers-short-log.md) | fixed |
| [A member that stayed on its backup overwrote the newest disks](replication/old-leader-overwrites-newest-disks.md) | fixed |
| [One broken link stopped live roots](replication/one-broken-link.md) | fixed |
| [One root's open permits stopped all other roots on a small disk](replication/one-root-hoards-the-reserve.md) | fixed |
| [A node of the authority panicked on a sink's disk](replication/other-nodes-disk-panics.md) | fixed |
| [After a swap of volumes was undone, the authority refused its own disk](replication/own-disk-refused-after-swap.md) | fixed |
| [One read error at a start discarded a sound disk](replication/passing-read-error-drops-disk.md) | fixed |
| [A replica said that it was ready between two snapshots](replication/ready-between-two-snapshots.md) | fixed |
| [A replaced node returns to empty disks, and the group forgets](replication/replaced-node-returns-to-empty-disks.md) | fixed |
| [The results of open permits filled a disk that was at its reserve](replication/results-overrun-the-reserve.md) | fixed |
| [The scrubber listed a store's files while Pebble took the list apart](replication/scrub-races-a-flush.md) | fixed |
| [Two logs that had lost their ends followed a member that lagged](replication/short-logs-follow-lagging-member.md) | fixed |
| [Any node could read the whole audit log](replication/sink-reads-the-audit-log.md) | fixed |
| [On slow disks, a clean stop still ended calls as unknown](replication/slow-commit-outlasts-handover.md) | fixed |
| [A node behind a slow link never caught up](replication/slow-link-snapshots.md) | fixed |
| [A sink with no replica refused its own disk after a swap was undone](replication/spare-refuses-own-disk-after-swap.md) | fixed |
| [A node needs more memory to start than to serve](replication/start-exceeds-memory-limit.md) | fixed |
| [Swapped nodes passed for a repeat if the first had once been a member](replication/swapped-move-from-former-member.md) | fixed |
| [A bad sector on one member and an empty disk on another stop the group](replication/unread-segment-and-empty-disk-wait.md) | fixed |
| [A node deleted a segment that it could not read, before it had the entries again](replication/unread-segment-deleted-before-catching-up.md) | fixed |
| [An old disk lowered the floor of an unread segment](replication/unread-segment-floor-falls.md) | fixed |
| [A passing error of a store lost the last confirmed effect](replication/unread-store-loses-last-entry.md) | fixed |
| [An upgraded node without room for a snapshot waits for a person](replication/upgrade-needs-room-for-snapshot.md) | fixed |
| [A group stays leaderless after its last member was upgraded](replication/upgraded-group-still-wants-vouch.md) | fixed |

## sdks

| bug | status |
|---|---|
| [An atomic service ran twice at once for one partition](sdks/atomic-apply-overlaps.md) | fixed |
| [A client said `KEY_REUSED` of a revoke that had cut its root](sdks/client-says-key-reused-after-cut.md) | fixed |
| [Commit returned a receipt that was not for good](sdks/embedded-commit-not-for-good.md) | fixed |
| [In a guard, an upstream's 401 was its key's answer for good](sdks/guard-401-is-for-good.md) | fixed |
| [After a panic in `Act`, the declared time never started](sdks/panic-never-starts-declared-time.md) | fixed |
| [A pipeline read its caller's buffers after it had returned](sdks/pipeline-reads-reused-buffers.md) | fixed |
| [Two habits of asyncio misled the Python guard](sdks/python-async-habits.md) | fixed |
| [A forked Python worker could never call the cluster](sdks/python-fork-keeps-map-lock.md) | fixed |
| [A revoke failed if the client's URL was a load balancer](sdks/sdk-balancer-breaks-revoke.md) | fixed |
| [A Python or TypeScript guard failed at a dead node, and tried no other](sdks/sdk-guard-fails-at-dead-node.md) | fixed |
| [Python and TypeScript dropped the URLs that they were given](sdks/sdk-ignores-given-url.md) | fixed |
| [Python and TypeScript lost a service whose nodes were replaced](sdks/sdk-loses-replaced-nodes.md) | fixed |
| [Refreshing the map delayed revokes at the operator port](sdks/sdk-refresh-stalls-revokes.md) | fixed |
| [An act that reported the status 0 was committed](sdks/sdk-status-0-is-committed.md) | fixed |
| [A guard's second `Close` said that all was settled](sdks/second-close-says-all-is-settled.md) | fixed |
| [After a suspension, a guard returned an empty result](sdks/suspension-empties-guard-result.md) | fixed |
| [Three wrong answers that testers of the clients had only read](sdks/three-leads-of-the-clients.md) | fixed |
| [`protectedFetch` corrupted a form after a 307 or 308](sdks/ts-protected-fetch-307-breaks-form.md) | fixed |
| [`protectedFetch` ignored its signal once the answer had begun](sdks/ts-protected-fetch-loses-abort.md) | fixed |
| [An undefined label widened a revoke to a whole team](sdks/ts-undefined-label.md) | fixed |

## secrets

| bug | status |
|---|---|
| [A URL in a body can lead a client to send its token elsewhere](secrets/body-url-leads-token-away.md) | assumed |
| [A key that was rotated under an earlier release is not masked after the upgrade](secrets/upgrade-forgets-former-secret.md) | assumed |
| [A node that was added showed former secrets and other nodes' tokens](secrets/added-node-shows-former-secret.md) | fixed |
| [A key that is the user of Basic authentication was shown](secrets/basic-user-key-not-masked.md) | fixed |
| [A Host line in the credential file was never sent](secrets/credential-host-not-sent.md) | fixed |
| [An answer in an EBCDIC charset showed the credential](secrets/ebcdic-answer-shows-credential.md) | fixed |
| [A restart unmasked the former secrets](secrets/former-secret-after-restart.md) | fixed |
| [A key in the upstream's path was shown once it had been rotated](secrets/former-url-key-not-masked.md) | fixed |
| [Going back to an upstream lost its credential file and its jobs](secrets/going-back-loses-credential-file.md) | fixed |
| [The query of a job's URL reached the export and the archive](secrets/job-query-in-export.md) | fixed |
| [A JWT that is data was overwritten where a read ended](secrets/jwt-data-masked-at-a-read.md) | fixed |
| [A key in a header named like an account was shown](secrets/key-taken-for-public.md) | fixed |
| [Data that was no secret was overwritten](secrets/masking-overwrites-data.md) | fixed |
| [With two OAuth proxies, no sink that was upgraded first became ready](secrets/oauth-upgrade-has-no-ready-first-node.md) | fixed |
| [In observe mode an agent could read the proxy's credential](secrets/observe-shows-credential.md) | fixed |
| [A key in the upstream's path was shown to agents](secrets/path-key-not-masked.md) | fixed |
| [The private part of a reference got into the ledger](secrets/private-reference-in-row.md) | fixed |
| [An agent could push a valid OAuth token out of the mask](secrets/provoked-401s-unmask-a-token.md) | fixed |
| [A proxy did not mask secrets that its peers knew](secrets/proxy-misses-peers-secrets.md) | fixed |
| [A 307's location was written to the archive](secrets/redirect-query-in-archive.md) | fixed |
| [The resolver did not get the user of the upstream's URL](secrets/resolver-lacks-url-credential.md) | fixed |
| [A node could not start without a credential file that was replaced](secrets/restart-needs-replaced-credential-file.md) | fixed |
| [A secret that was changed to another tenant's ended permits](secrets/rotated-secret-asks-wrong-tenant.md) | fixed |
| [An edge that had stalled showed a new secret](secrets/stalled-edge-shows-new-secret.md) | fixed |
| [The resolver was asked as another tenant](secrets/unmarked-key-asks-wrong-tenant.md) | fixed |
| [An answer in UTF-16 showed the credential](secrets/utf16-answer-shows-credential.md) | fixed |
| [A secret in XML's wrapped base64 leaked if the answer was split there](secrets/xml-wrapped-secret-split.md) | fixed |

## temporal

| bug | status |
|---|---|
| [A child's start waited up to 512 s after a resume](temporal/temporal-child-waits-after-resume.md) | open |
| [After a suspension, activities started again with other arguments](temporal/temporal-arguments-change-under-suspension.md) | fixed |
| [A closing workflow lost signals while the authority was out of reach](temporal/temporal-closing-run-drops-signals.md) | fixed |
| [A revoked parent that continued as new ended its rebound child](temporal/temporal-continuing-parent-ends-rebound-child.md) | fixed |
| [A header that was copied from a history worked for any workflow](temporal/temporal-copied-header.md) | fixed |
| [A revoked Temporal parent's `defer cancel()` cancels its rebound child](temporal/temporal-deferred-cancel-ends-rebound-child.md) | fixed |
| [Workflows retried a token that would never work again](temporal/temporal-ended-token-retries-for-ever.md) | fixed |
| [A Go workflow that started children from coroutines was stuck](temporal/temporal-go-child-start-panics.md) | fixed |
| [In Go, a codec that is keyed by the activity could not read its result](temporal/temporal-keyed-codec.md) | fixed |
| [A local activity took another's carrier after a crash](temporal/temporal-local-activity-repeats-after-kill.md) | fixed |
| [A Go workflow whose converter takes no text was stuck](temporal/temporal-mark-needs-a-string-converter.md) | fixed |
| [A revoked parent ended its rebound child while the authority was silent](temporal/temporal-outage-ends-rebound-child.md) | fixed |
| [An application's own failure of the type SUSPENDED was run again for ever](temporal/temporal-own-suspended-error-loops.md) | fixed |
| [The sweeper cancels a rebound Temporal activity, through its workflow](temporal/temporal-rebound-activity-is-cancelled.md) | fixed |
| [The sweeper cancelled a rebound child, through its parent](temporal/temporal-rebound-child-is-cancelled.md) | fixed |
| [A rebound workflow's running activity stopped with the first root](temporal/temporal-rebound-workflows-running-activity.md) | fixed |
| [A new workflow got the carrier of a finished one with the same id](temporal/temporal-reused-id-gets-old-carrier.md) | fixed |
| [A rolling deployment of Go workers left a run that could not be replayed](temporal/temporal-rolling-workers-wedge-run.md) | fixed |
| [One silent shard delayed the cancellation of every workflow](temporal/temporal-silent-shard-stalls-sweeper.md) | fixed |
| [A Temporal activity that paid under a root it was rebound to paid again](temporal/temporal-successor-pays-twice.md) | fixed |
| [A local activity waited out its pause at its third long suspension](temporal/temporal-third-suspension-waits.md) | fixed |
| [A timer won against an activity that had finished before it](temporal/temporal-timer-beats-finished-activity.md) | fixed |
| [A TypeScript child started with what its arguments held later](temporal/temporal-ts-child-gets-later-arguments.md) | fixed |
| [A TypeScript worker never ran the activities of a later plugin](temporal/temporal-ts-plugin-activities-never-run.md) | fixed |
| [A watch panicked a Go workflow whose worker wraps activities' futures](temporal/temporal-wrapped-future-panics-watch.md) | fixed |

## tests

| bug | status |
|---|---|
| [The test of a node that is behind failed on a crowded machine](tests/backlog-test-fails-when-a-probe-is-late.md) | fixed |
| [The independent check called a restore's abandoned permits violations](tests/checker-blames-abandoned-rows.md) | fixed |
| [The drill reported its own lateness as a broken promise](tests/drill-blames-late-retries.md) | fixed |
| [The hostile table failed on a crowded machine](tests/hostile-table-on-a-crowded-machine.md) | fixed |
| [Two tests of a refusal failed on a crowded machine](tests/refusals-in-tests-turn-unknown.md) | fixed |
