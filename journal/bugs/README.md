# Bugs, by area

Each entry has a status on its third line. A bug is *open*, *fixed in part*, *assumed* if no fix can exist and
[the promises](../../docs/promises.md#what-every-promise-assumes) leave it out, or *fixed*.
An entry describes the code of its own time. `go test ./test/layout -update` writes this page.

## adapters

| bug | status |
|---|---|
| [A Celery chord is refused](adapters/chord-is-refused.md) | open |
| [A resumed task gets the saved result of another call if its caller had been retried](adapters/retried-callers-task-waits-and-resumes.md) | open |
| [A retried subgraph asks a person again about an order that their first answer has placed](adapters/retried-subgraph-forgets-siblings-answer.md) | open |
| [A retried Python subgraph drops a person's no, takes their earlier yes in its place, and pays](adapters/retried-subgraph-takes-earlier-yes.md) | open |
| [A resumed fan-out is refused if a waiting delegate is slow to reach its subgraph](adapters/slow-delegate-gets-sibling-refused.md) | open |
| [Jobs that BullMQ dropped as duplicates filled their root](adapters/dropped-duplicates-fill-root.md) | fixed in part |
| [A suspension failed a BullMQ job whose worker had maxStartedAttempts](adapters/suspension-uses-up-started-attempts.md) | fixed in part |
| [A ToolNode's waiting tool repeats its write after the upgrade of the SDKs](adapters/toolnode-doubles-write-across-upgrade.md) | fixed in part |
| [A Python act that ends with a BaseException holds its revoke despite a declared time](adapters/act-that-raises-base-exception-holds-revoke.md) | fixed |
| [An agent with only unprotected tools ran on after a revoke](adapters/agent-runs-on-after-revoke.md) | fixed |
| [Under createAgent's version v1, parallel sub-agents change carriers at a resumption](adapters/agent-v1-swaps-its-subgraphs-keys.md) | fixed |
| [A stopped agent with a checkpointer of its own got a new carrier in a retry](adapters/agent-with-memory-escapes-stop.md) | fixed |
| [In a job's retry, an agent's job got the carrier of a job with another id](adapters/agents-job-takes-other-jobs-carrier.md) | fixed |
| [In TypeScript, an answer that a retry has hidden comes back for the next question, and the graph pays without asking](adapters/answer-that-retry-hid-approves-next-question.md) | fixed |
| [A write in needsApproval went out again when the approval came](adapters/approval-hook-writes-twice.md) | fixed |
| [An approved AI SDK run ends with REVOKED under a live root](adapters/approvals-check-meets-sealed-agent.md) | fixed |
| [A delegate that is named after the job's attempt gets INVALID in the retry](adapters/attempts-delegate-is-refused.md) | fixed |
| [A middleware that recorded each attempt made a successful retry fail](adapters/audit-middleware-fails-retried-tool.md) | fixed |
| [A TypeScript write whose answer broke off got a new key](adapters/broken-answer-doubles-write.md) | fixed |
| [A LangChain callback handler wrote with another root's token](adapters/callback-handler-takes-other-roots-token.md) | fixed |
| [The onFinish of an agent's call ran under a finished carrier](adapters/calls-onfinish-meets-sealed-agent.md) | fixed |
| [A Celery error callback of the usual form could not use current()](adapters/celery-errback-has-no-carrier.md) | fixed |
| [A task that a Celery hook sent shared its carrier with the chain's next task](adapters/celery-hooks-share-one-carrier.md) | fixed |
| [A chain that a thread sent lost its fenced task](adapters/chain-from-thread-has-no-carrier.md) | fixed |
| [A child's stop ended the run that had lent its token](adapters/childs-stop-ends-run-that-lent-its-token.md) | fixed |
| [After an edit of the state, a node's corrected write got KEY_REUSED](adapters/corrected-state-cannot-write.md) | fixed |
| [A live root's add hung while another root was suspended](adapters/debounced-add-waits-for-other-root.md) | fixed |
| [A revoked root's queued BullMQ job runs under the token of a dropped duplicate](adapters/duplicates-update-moves-job-to-other-root.md) | fixed |
| [In Python, an edit after an approval revives a stopped agent and repeats the node's writes](adapters/edit-after-approval-revives-stopped-agent.md) | fixed |
| [After an edit, writes that differ only by a header are made twice](adapters/edit-doubles-writes-that-differ-by-header.md) | fixed |
| [A person's edit of a retried subgraph is ignored, and the uncorrected write is made](adapters/edit-of-retried-subgraph-is-lost.md) | fixed |
| [An edit that takes one write away makes the next one again](adapters/edit-that-drops-a-write-doubles-the-next.md) | fixed |
| [An edit that drops a write which the API turned away doubles the next write](adapters/edit-that-drops-unsent-write-doubles-the-next.md) | fixed |
| [After an edit of the state, a node's corrected job got KEY_REUSED](adapters/edited-nodes-job-cannot-write.md) | fixed |
| [An edited node's parallel writes repeat an equal write](adapters/edited-nodes-parallel-writes-double.md) | fixed |
| [An edited node's write waits for the answer to another, even at another service](adapters/edited-nodes-write-waits-for-other-service.md) | fixed |
| [An edited node's changed writes need a quadratic number of requests](adapters/edited-nodes-writes-take-quadratic-time.md) | fixed |
| [An edit of a thread's state repeated the waiting node's writes](adapters/edited-state-doubles-write.md) | fixed |
| [A write whose 303 led to a 404 got a new key](adapters/failed-read-after-303-doubles-write.md) | fixed |
| [A failed upload gave its key to another upload](adapters/failed-upload-gives-key-to-next.md) | fixed |
| [A failed write gives its key to another that differs only by a header](adapters/failed-write-gives-key-to-other-accounts.md) | fixed |
| [A retried subgraph keeps its bad answer if its model is behind a proxy](adapters/fenced-model-call-keeps-subgraphs-bad-answer.md) | fixed |
| [In JavaScript, a fork skips the write of a node that returns nothing](adapters/fork-skips-write-of-node-without-result.md) | fixed |
| [A chain's later task that was given its sender's headers ran under the sender's carrier](adapters/forwarded-headers-skip-chain-task.md) | fixed |
| [A frozen tool makes a fenced OpenAI agent throw TypeError](adapters/frozen-tool-breaks-fenced-agent.md) | fixed |
| [A fenced OpenAI agent cannot run with a frozen client-side tool search](adapters/frozen-tool-search-loses-its-executor.md) | fixed |
| [A Celery chain is sent without error into a full root, and its fenced task never runs](adapters/full-root-loses-chain-silently.md) | fixed |
| [A LangGraph agent that was killed and resumed repeated a write](adapters/graph-resumed-after-kill-doubles-write.md) | fixed |
| [A guard settled a 4xx with Retry-After as refused for good](adapters/guard-makes-rate-limit-final.md) | fixed |
| [A graph that middleware runs after a tool call gets the names of the one before it](adapters/hooks-second-graph-skips-write.md) | fixed |
| [A run whose node waited for an approval was finished, and lost to a seal](adapters/interrupted-graph-is-finished-and-sealed.md) | fixed |
| [One invalid tool call makes an AI SDK run's approved calls fail with KEY_REUSED](adapters/invalid-call-shifts-approvals-keys.md) | fixed |
| [A BullMQ job whose id had been used before made no effect](adapters/job-id-used-again-is-skipped.md) | fixed |
| [A guard dropped a settlement that got UNAUTHENTICATED](adapters/key-change-drops-settlement.md) | fixed |
| [A Python write with key=None had no key](adapters/key-none-sends-write-without-key.md) | fixed |
| [A lock file proved nothing about a killed process of Celery's pool](adapters/killed-pool-child-holds-revoke.md) | fixed |
| [A retried Python node that had left its subgraph's stream orders twice](adapters/left-stream-doubles-running-write.md) | fixed |
| [A retried node's agent orders twice if its input is a HumanMessage](adapters/message-object-doubles-retried-agents-write.md) | fixed |
| [A stopped agent in a named delegate gets a new carrier when its node is retried](adapters/named-delegate-does-not-keep-agent-stopped.md) | fixed |
| [A retried Python node that had left its subgraph's stream gets only the rest of that stream](adapters/node-that-leaves-stream-skips-subgraphs-step.md) | fixed |
| [One GET was sent about 80 times](adapters/one-read-is-sent-a-hundred-times.md) | fixed |
| [Celery's `send_task` raised TypeError for the option `app`](adapters/option-app-breaks-send-task.md) | fixed |
| [A chain's later Celery task failed for good if the authority was away](adapters/outage-fails-chain-despite-retries.md) | fixed |
| [An AI SDK agent's parallel tool calls with one id became one effect](adapters/parallel-calls-with-one-id-merge.md) | fixed |
| [Subgraphs in parallel named delegates repeat their writes at a retry or a resumption](adapters/parallel-delegates-double-subgraphs-writes.md) | fixed |
| [A job's retry doubles a write when its agent's parallel calls come in another order](adapters/parallel-tools-double-write-in-retry.md) | fixed |
| [A run hung on a paused proxy, although it knew two healthy ones](adapters/paused-proxy-hangs-runs.md) | fixed |
| [A Celery chord of plain tasks is refused where an application's tasks are fenced by default](adapters/plain-chord-is-refused.md) | fixed |
| [A fenced Celery task after a chord of plain tasks is accepted, and then lost](adapters/plain-chord-loses-fenced-task-after-it.md) | fixed |
| [A Celery chain with a plain task between fenced ones stopped half way](adapters/plain-task-breaks-fenced-chain.md) | fixed |
| [A job that polls a thread gets its first answer in every retry](adapters/polling-job-gets-its-first-answer.md) | fixed |
| [A job's retry doubles the write of an AI SDK agent whose prepareCall sets prepareStep](adapters/prepared-calls-step-doubles-retried-write.md) | fixed |
| [A BullMQ job's promotion overtook the update of its data](adapters/promotion-overtakes-update.md) | fixed |
| [A model call that waited in LangChain's queue was sent with another root's token](adapters/queued-model-call-takes-other-roots-token.md) | fixed |
| [A rate-limited BullMQ job is not taken for a retry, and doubles its agent's write](adapters/rate-limited-job-doubles-agents-write.md) | fixed |
| [A fenced RealtimeAgent could not connect](adapters/realtime-agent-is-refused.md) | fixed |
| [A rebound agent got REVOKED once its sibling had met the revoke](adapters/rebound-agent-ends-with-its-sibling.md) | fixed |
| [A rebound agent with a checkpointer ended with its revoked run](adapters/rebound-graph-agent-ends-with-its-run.md) | fixed |
| [A refusal of the read after a 303 was reported as the write's](adapters/refused-read-after-303-denies-write.md) | fixed |
| [A resumed subgraph repeats its finished writes if its delegate has another name](adapters/renamed-delegate-restarts-subgraph.md) | fixed |
| [A Request that was given as options turned a DELETE into a GET](adapters/request-as-options-turns-delete-into-get.md) | fixed |
| [A BullMQ job that is retried with `resetAttemptsStarted` doubles its agent's write](adapters/reset-job-doubles-agents-write.md) | fixed |
| [A resume that also updates the state is not taken for an edit](adapters/resume-with-update-cannot-write.md) | fixed |
| [A job that resumed its thread skipped the write of a subgraph without checkpoints](adapters/resumed-job-skips-subgraphs-write.md) | fixed |
| [After a retry, an approval resumes the failed attempt's subgraph](adapters/resumption-meets-failed-attempts-subgraph.md) | fixed |
| [A retried agent's parallel writes timed out while they waited for each other](adapters/retried-agents-writes-wait-in-turn.md) | fixed |
| [A retried run finished the carrier of its queued job](adapters/retried-debounce-finishes-queued-job.md) | fixed |
| [A failed write gets a new key if its delegate is tried again](adapters/retried-delegate-doubles-write.md) | fixed |
| [A retry policy on an entrypoint repeats the writes of its finished tasks](adapters/retried-entrypoint-doubles-write.md) | fixed |
| [A job that gives a thread two inputs cannot be retried](adapters/retried-job-of-two-turns-fails.md) | fixed |
| [A retried job repeated the effects of its agent or graph](adapters/retried-job-repeats-agent.md) | fixed |
| [A retried job that streams a finished turn gets nothing, and sends an empty reply](adapters/retried-job-streams-nothing.md) | fixed |
| [A retried node's subgraph returned the answer that the node had refused](adapters/retried-node-gets-subgraphs-old-answer.md) | fixed |
| [A retried node repeats the writes of the tasks of an entrypoint that it invokes](adapters/retried-node-repeats-entrypoints-tasks.md) | fixed |
| [A retried node repeats the writes of a subgraph that has `checkpointer=True`](adapters/retried-node-repeats-subgraph-with-memory.md) | fixed |
| [A retried subgraph takes a person's answer to one question for the next, and pays without asking](adapters/retried-subgraph-answers-second-question.md) | fixed |
| [A retried subgraph drops each of a person's answers, and asks the same question for ever](adapters/retried-subgraph-asks-for-ever.md) | fixed |
| [A subgraph's retry repeated the writes of its finished nodes](adapters/retried-subgraph-doubles-write.md) | fixed |
| [A retried subgraph repeats a write that has a key of its own](adapters/retried-subgraph-forgets-write-with-own-key.md) | fixed |
| [A retry cannot get past a bad answer that its subgraph has saved](adapters/retried-subgraph-keeps-its-bad-answer.md) | fixed |
| [A retried tool met its own sub-agent sealed](adapters/retried-tool-meets-sealed-sub-agent.md) | fixed |
| [A retried job failed for good because its finished agent was sealed](adapters/retry-meets-sealed-agent.md) | fixed |
| [LangGraph's retry policy started a stopped agent under a new carrier](adapters/retry-policy-revives-stopped-agent.md) | fixed |
| [A retry that leaves out or reorders writes skips one, doubles one, or fails](adapters/retry-shifts-keys.md) | fixed |
| [An agent that other middleware sent back to its model was already finished](adapters/reviewed-agent-is-finished-too-soon.md) | fixed |
| [A conditional edge's write got the key of its node's write](adapters/router-shares-its-nodes-keys.md) | fixed |
| [A run that a plain agent's tool started was never finished](adapters/run-inside-plain-agent-never-finishes.md) | fixed |
| [A run that a plain graph's node opened skipped a write, or was refused](adapters/run-inside-plain-node-skips-write.md) | fixed |
| [A fenced SandboxAgent's second turn failed as INVALID](adapters/sandbox-agents-second-turn-fails.md) | fixed |
| [The SDKs said that an overruled suspension went on](adapters/sdk-says-ended-suspension-goes-on.md) | fixed |
| [Two resumptions in one turn of the model gave their guardrails the same keys](adapters/second-approval-reuses-guardrails-key.md) | fixed |
| [A second Celery application makes a plain task look fenced, and its chain is lost](adapters/second-celery-app-breaks-chain.md) | fixed |
| [A wrapped ToolNode's retry repeats its write in a thread that began with an edit](adapters/seeded-thread-doubles-tools-write.md) | fixed |
| [A job's OpenAI agent with a session repeated its write in a retry](adapters/session-doubles-retried-agents-write.md) | fixed |
| [A signal did not end an agent's wait for a suspension at its start](adapters/signal-does-not-end-suspended-wait.md) | fixed |
| [A slow listener of an OpenAI agent's end got REVOKED under a live root](adapters/slow-listener-meets-sealed-agent.md) | fixed |
| [A stopped agent's approved call ran under an earlier turn's carrier](adapters/stopped-agent-acts-after-approval.md) | fixed |
| [A stopped agent got a new carrier when its ToolNode was retried](adapters/stopped-agent-swaps-carrier-in-toolnode.md) | fixed |
| [A stopped agent's hand-off hook wrote under the next agent's carrier](adapters/stopped-agents-handoff-hook-acts.md) | fixed |
| [A fenced agent's other middleware wrote under the caller's carrier](adapters/stopped-agents-middleware-acts-as-its-caller.md) | fixed |
| [Two Python generators that streamed inside their runs swapped their roots](adapters/streaming-generators-swap-roots.md) | fixed |
| [A Python subgraph with its own settings skipped its write after a resumption](adapters/subgraph-with-own-settings-skips-write.md) | fixed |
| [A suspended job added its jobs again every 2 s](adapters/suspended-job-floods-its-queue.md) | fixed |
| [A suspended Celery task sent its chain again every 2 s](adapters/suspension-floods-plain-tasks.md) | fixed |
| [After a suspension, a job's parallel writes went one at a time and timed out](adapters/suspension-makes-parallel-writes-time-out.md) | fixed |
| [A suspension made a Celery task lose what it had taken from its arguments](adapters/suspension-resends-changed-arguments.md) | fixed |
| [A node's third attempt starts its failed agent anew](adapters/third-attempt-forgets-failed-subgraph.md) | fixed |
| [A stopped delegate acts under a new carrier in a thread that began outside a run](adapters/thread-begun-outside-run-escapes-stop.md) | fixed |
| [In the thread 0, a retried node's subgraph repeated its write](adapters/thread-zero-doubles-subgraphs-write.md) | fixed |
| [A Python write that asyncio had timed out got a new key](adapters/timed-out-async-write-doubles.md) | fixed |
| [A graph with a ToolNode skipped a write after each resumption](adapters/toolnode-resume-skips-write.md) | fixed |
| [The subgraphs of parallel tool calls swapped their keys in a retry](adapters/toolnodes-subgraphs-swap-keys.md) | fixed |
| [With a trimmed history, the AI SDK's second approved call fails with KEY_REUSED](adapters/trimmed-history-breaks-approval-policy.md) | fixed |
| [An AI SDK agent that trimmed its history skipped its later writes](adapters/trimmed-history-skips-writes.md) | fixed |
| [Two jobs with different ids could get one carrier](adapters/two-job-ids-share-one-carrier.md) | fixed |
| [A BullMQ job lost its carrier when its producer updated it](adapters/updated-job-loses-its-carrier.md) | fixed |
| [A failed write that a second wrapped function sends again gets a new key, and acts twice](adapters/wrapped-fallback-doubles-unsettled-write.md) | fixed |
| [A conditional edge that is wrapped like a node shares its node's keys](adapters/wrapped-router-shares-its-nodes-keys.md) | fixed |

## archive

| bug | status |
|---|---|
| [An idle group repairs a loss in the store only once every group answers](archive/idle-group-waits-to-repair.md) | open |
| [A root whose revoke was kept acts after a second restart](archive/kept-revoke-loses-race-after-restart.md) | open |
| [A root goes on acting during the wait for the archive, after its revoke was kept](archive/kept-revokes-root-acts-on-old-view.md) | open |
| [Roots act before their kept revokes if many of those were sent just after the store's return](archive/late-kept-revokes-outlast-the-hold.md) | open |
| [Beside a shard that is down, the revoke command sends only 64 roots of a shard in each 10 s of its wait](archive/revoke-one-by-one-stops-at-64-roots.md) | open |
| [A shard that is down sometimes still keeps the revoke command from sending the other shards' roots](archive/uncertain-revoke-is-not-sent-one-by-one.md) | open |
| [With the store down, a stop with an abandoned permit stayed pending and named no wait](archive/abandoned-stop-stays-pending.md) | fixed in part |
| [An acknowledged stop was answered as forced once its root was archived or restored](archive/acknowledged-stop-turns-forced.md) | fixed in part |
| [An operator's key can still vouch after its revoke was kept](archive/key-vouches-after-its-kept-revoke.md) | fixed in part |
| [A member that stayed up, and lagged, let two rolled-back members skip the check](archive/lagging-member-clears-rollback.md) | fixed in part |
| [Roots act before their kept revokes when many were kept, although no shard is down](archive/many-kept-revokes-outlast-the-hold.md) | fixed in part |
| [A root acts after the wait for the archive, although its revoke came during the wait](archive/no-revoke-while-store-is-down.md) | fixed in part |
| [A revoke that was sent during a wait for the archive cannot be repeated with another key](archive/other-key-cannot-repeat-unseen-revoke.md) | fixed in part |
| [A restore lacked amendments from before the time that it called known](archive/restore-lacks-known-amendment.md) | fixed in part |
| [A root that 0.6.0 restored with its revoke pending is logged as revoked twice](archive/restored-root-joins-second-incident.md) | fixed in part |
| [After a restore, an `unknown` row cannot be amended](archive/restored-unknown-cannot-be-amended.md) | assumed |
| [A rollback of every replica that no archive has seen](archive/rollback-without-a-witness.md) | assumed |
| [`archive set --accept-loss` did nothing if the new place was a backup](archive/accept-loss-ignored-for-a-backup.md) | fixed |
| [`--accept-loss` at the same location did not say to run it again](archive/accept-loss-in-place-says-nothing.md) | fixed |
| [After an accepted loss, lists of roots failed for good](archive/accepted-loss-breaks-lists.md) | fixed |
| [GetActivity counted too few calls of a root that left during the call](archive/activity-of-an-archived-root.md) | fixed |
| [Amended rows were plain `unknown` again once their root had left](archive/amended-list-forgotten-in-archive.md) | fixed |
| [An amendment got no revision until somebody asked](archive/amendment-lost-in-restore.md) | fixed |
| [Nodes with users of their own could not share a directory](archive/archive-directory-users.md) | fixed |
| [A descendant made its effect after a pending stop was called acknowledged](archive/archived-root-acknowledges-pending-stop.md) | fixed |
| [A forced stop turned into a success with no indeterminate carrier](archive/archived-root-turns-forced-stop-into-success.md) | fixed |
| [With the store down, a token was called stopped while its call could land](archive/archived-token-called-stopped.md) | fixed |
| [After an accepted loss, `audit` failed for good](archive/audit-fails-after-accepted-loss.md) | fixed |
| [A restored audit log lacked its first events, and an incident crashed the shard](archive/audit-gap-crashes-restore.md) | fixed |
| [A restored cluster could not take a backup of its archive from before the restore](archive/backup-from-before-restore-is-refused.md) | fixed |
| [A period's bundle lacks a revoked root that a restore by 0.6.0 had ended](archive/bundle-lacks-root-of-earlier-restore.md) | fixed |
| [After an accepted loss, `archive check` exited 3 for good](archive/check-fails-for-good-after-accepted-loss.md) | fixed |
| [Without a retired key, `archive check` never found the archive sound](archive/check-never-sound-without-retired-key.md) | fixed |
| [Commands blamed a timeout when the archive lacked a root](archive/commands-hide-missing-archive.md) | fixed |
| [The query of a job's URL from 0.3.0 reached the archive](archive/control-log-archives-old-job-query.md) | fixed |
| [Decay goes unseen, and rows of version 1 are only partly checked](archive/decay-and-first-format.md) | fixed |
| [One down partition kept a whole shard out of the restore points](archive/down-partition-stops-restore-points.md) | fixed |
| [A shard that is down keeps `rootfence revoke` from cutting a root of one that waits for the archive](archive/down-shard-keeps-revoke-from-waiting-one.md) | fixed |
| [`rootfence revoke ROOT` is not kept if its folder has an earlier revoke of that root](archive/earlier-revoke-keeps-command-from-being-kept.md) | fixed |
| [A restore that met a full disk blocked every later one](archive/failed-claim-blocks-restore.md) | fixed |
| [A forced stop was acknowledged once its birth root was archived](archive/forced-stop-turns-acknowledged.md) | fixed |
| [A node never stopped while the archive's directory hung](archive/hung-directory-blocks-stop.md) | fixed |
| [Showing an incident after an accepted loss killed the authority's nodes](archive/incident-of-lost-block-panics.md) | fixed |
| [After an accepted loss, an incident with a lost root could not be shown or searched](archive/incidents-fail-after-accepted-loss.md) | fixed |
| [A restore whose copy of the archive was interrupted could not be run again](archive/interrupted-restore-cannot-be-repeated.md) | fixed |
| [A restore forgot which keys had used a live root](archive/issuer-lost-in-restore.md) | fixed |
| [The control group never tells a sender that it has recorded the revoke of a key](archive/kept-key-revoke-is-repeated-for-ever.md) | fixed |
| [A kept revoke cut epochs that began after its call had ended](archive/kept-revoke-cuts-newer-epoch.md) | fixed |
| [A revoke that ends as `KEY_REUSED` has cut its root](archive/kept-revoke-ignores-used-id.md) | fixed |
| [A root whose revoke was kept acts while the control group has no leader](archive/kept-revoke-lapses-with-control-group.md) | fixed |
| [One root's kept revoke stopped its whole shard](archive/kept-revoke-stalls-other-roots.md) | fixed |
| [A leaked key cut roots after its own revoke had been kept](archive/key-outruns-its-kept-revoke.md) | fixed |
| [A rehearsal of a live cluster's restore, if killed after its claim, is refused with advice that does not work](archive/killed-rehearsal-cannot-be-repeated.md) | fixed |
| [A restore that is killed after its claim cannot be finished or repeated](archive/killed-restore-leaves-no-cluster-file.md) | fixed |
| [A restore that is killed during its copy refuses the same command](archive/killed-restore-refuses-same-command.md) | fixed |
| [A restore's "known until" fell far behind in rolling restarts](archive/known-until-lags.md) | fixed |
| [Old roots left for the archive before they were indexed](archive/labels-lost-after-upgrade.md) | fixed |
| [At cluster version 6, the new command's stop under a finished root is in no incident](archive/late-stop-leaves-no-trace-at-version-6.md) | fixed |
| [After a rotation, a restore still needed the leaked signing key](archive/leaked-key-ends-restores.md) | fixed |
| [A limited revoker needed the archive to cut live roots](archive/limited-revoker-needs-archive.md) | fixed |
| [A limited revoker could not revoke while the store was down](archive/limited-revoker-needs-store.md) | fixed |
| [Losing generation.json ended the archive](archive/lost-claim-ends-archive.md) | fixed |
| [After a change of leader, a pack that the store lost was not uploaded again](archive/lost-pack-after-restart.md) | fixed |
| [`status` said that a restore point had been read back, after its store had gone](archive/lost-point-called-whole.md) | fixed |
| [The folder keeps a revoke that took nothing, and forgets one that took an epoch](archive/misspelt-unseen-revoke-stays-in-folder.md) | fixed |
| [A moved archive was called sound before it had the last packs](archive/move-called-sound-too-early.md) | fixed |
| [The note of an archive's move refused good restores](archive/move-note-refused-good-restores.md) | fixed |
| [A move of the archive that is taken back leaves a new node's rows at the other place](archive/move-taken-back-loses-new-nodes-rows.md) | fixed |
| [A trickle of new revokes keeps the whole cluster waiting for as long as one shard is down](archive/new-revokes-prolong-wait-for-down-shard.md) | fixed |
| [After the newest disks were put back, other nodes ignored the group's leaders](archive/newest-disks-are-ignored.md) | fixed |
| [`status` was healthy although a node had missed `archive set`](archive/node-without-archive-is-healthy.md) | fixed |
| [A restore from 0.4.0's archive did not say that open calls are missing](archive/old-archive-lacks-open-calls-unsaid.md) | fixed |
| [After a restore from a backup, the old nodes started again and committed](archive/old-cluster-acts-after-restore.md) | fixed |
| [An old cluster that cannot reach the store runs on beside its restore](archive/old-cluster-runs-on.md) | fixed |
| [A move of the archive from an old copy of the directory leaves an added node behind](archive/old-copys-move-leaves-node-behind.md) | fixed |
| [After one accepted loss, a pack that is away for a moment makes an incident NOT_FOUND, and `audit` exit 0](archive/old-loss-makes-incident-not-found.md) | fixed |
| [An old root was found only by the exact case of an address](archive/old-roots-by-exact-case.md) | fixed |
| [With an old trust file, `--older-point` left out history that was whole](archive/older-point-skips-whole-history.md) | fixed |
| [A restore had no trace of an open permit](archive/open-permit-vanishes.md) | fixed |
| [A restore's printed commands declare one API's behavior of another](archive/pasted-restore-declares-for-other-upstream.md) | fixed |
| [A pending stop was acknowledged once its carrier's birth root had left for the archive](archive/pending-stop-turns-acknowledged.md) | fixed |
| [A refused call erased a restored root's warning that a call may still land](archive/recall-erases-mark-of-open-call.md) | fixed |
| [One late spawn under a large archived root panicked each leader](archive/recall-of-large-epoch-crashes.md) | fixed |
| [Receipt ids began again at 1 after a restore](archive/receipt-ids-repeat.md) | fixed |
| [A rebind that was refused as `TOO_LARGE` happens later, and its carrier outlives the revoke](archive/refused-rebind-lands-later.md) | fixed |
| [A rehearsed cluster claimed the archive of its silent original](archive/rehearsal-claims-silent-original.md) | fixed |
| [A leaked key that was removed from the trust file was believed again](archive/removed-key-comes-back.md) | fixed |
| [Callers that repeat their kept revokes keep the whole cluster waiting after the store is back](archive/repeated-kept-revokes-prolong-the-wait.md) | fixed |
| [The repeat of a killed rehearsal says that it copied the archive, although the copy is gone](archive/repeated-rehearsal-claims-an-emptied-archive.md) | fixed |
| [The repeat of a kept `rootfence revoke` cuts a newer epoch](archive/repeated-revoke-command-cuts-newer-epoch.md) | fixed |
| [While the store fails, a repeated stop names a later root's revoke](archive/repeated-stop-names-later-roots-revoke.md) | fixed |
| [A restart put the note of a move into a backup at the archive's old place](archive/restart-notes-backup-at-old-place.md) | fixed |
| [After a restore, a stop was acknowledged while a child's call could still land](archive/restore-acknowledges-stop-with-childs-open-call.md) | fixed |
| [A restore said that a whole ledger lacked rows](archive/restore-calls-whole-ledger-missing.md) | fixed |
| [A restore dropped allow lists, providers and undelivered events](archive/restore-drops-restrictions-and-events.md) | fixed |
| [A restore dropped the audit log's events about the cluster's setup](archive/restore-drops-setup-events.md) | fixed |
| [A restore dropped the audit log's reports on providers' signals](archive/restore-drops-signal-reports.md) | fixed |
| [After a restore, a step's acknowledged stop was forced](archive/restore-forces-steps-stop.md) | fixed |
| [A restore changed upstream keys, so a repeat paid twice](archive/restore-forgets-header-lists.md) | fixed |
| [A restore from the place that the archive had left lacked all later history](archive/restore-from-former-place.md) | fixed |
| [A restore left a named archive unclaimed without a word](archive/restore-hides-unclaimed-archive.md) | fixed |
| [A restore in the middle of a move called rows lost that the old place had](archive/restore-in-a-move-hides-old-place.md) | fixed |
| [After a restore, `verify --seals` failed for a root that was sealing](archive/restore-lacks-a-seal.md) | fixed |
| [A restore printed the old upstream's resolver for the new one](archive/restore-prints-old-resolver.md) | fixed |
| [The commands that a restore printed split a job's final status](archive/restore-prints-split-settings.md) | fixed |
| [After a restore, a report hid that a rebound carrier's call might still land](archive/restore-report-hides-open-call.md) | fixed |
| [A restore brought back a declaration that had been withdrawn](archive/restore-revives-declaration.md) | fixed |
| [A restore took nothing over, and said that the old tokens were dead](archive/restore-takes-nothing-over.md) | fixed |
| [`verify` called a restored root's final revoke pending](archive/restored-bundle-called-pending.md) | fixed |
| [A restored certificate named a holder that the restore lacked](archive/restored-certificate-names-lost-holder.md) | fixed |
| [`verify` called a restored cluster's own export forged](archive/restored-export-fails-verify.md) | fixed |
| [After a restore that lacks a carrier's later root, its stop never ends, and the command says that there is no such carrier](archive/restored-stop-of-lost-holder-never-ends.md) | fixed |
| [After a restore, a stop was acknowledged although its carrier's call was open at the loss](archive/restored-stop-passes-over-open-call.md) | fixed |
| [After a restore, an amendment denied that the effect existed](archive/restored-unknown-not-found.md) | fixed |
| [`rotate signing retire` passed before a restore could do without the old keys](archive/retire-passes-before-the-store-has-it.md) | fixed |
| [The retry of a redirected request got `KEY_REUSED` once its root was archived, or if its location was long](archive/retry-after-307-of-archived-root.md) | fixed |
| [A node that missed a move of the archive wrote to the old place](archive/returning-node-writes-to-old-archive.md) | fixed |
| [After a restore, a new carrier takes a lost carrier's id, and acts under a root whose revoke is acknowledged](archive/reused-carrier-id-acts-under-ended-root.md) | fixed |
| [`rootfence revoke` sends nothing to a shard that comes back to wait for the archive](archive/revoke-command-skips-shard-that-returns-waiting.md) | fixed |
| [`rootfence revoke` sends nothing to a waiting shard if another of its roots answers](archive/revoke-command-skips-waiting-shard.md) | fixed |
| [Revoking a key on old disks hid the control group's rollback](archive/revoke-hides-control-rollback.md) | fixed |
| [During an outage, `rootfence revoke TOKEN` calls the token invalid input](archive/revoke-of-token-calls-outage-invalid.md) | fixed |
| [Roots expired while a half-upgraded cluster waited for the archive](archive/roots-expire-midway-through-upgrade.md) | fixed |
| [A second restore's claim stopped no old node](archive/second-restores-claim-stops-no-old-node.md) | fixed |
| [A corrected move forgot where the nodes were writing](archive/second-set-forgets-old-place.md) | fixed |
| [A sink's node promised a revoke that it could not make in time](archive/sink-cannot-hold-views.md) | fixed |
| [A root full of stopped carriers refused spawns for good while the store was down](archive/spawns-refused-while-store-is-down.md) | fixed |
| [Disks that were rolled back one machine after another skipped the rollback check](archive/staggered-rollback.md) | fixed |
| [Fetching a certificate made a suspect shard acknowledge a revoke](archive/suspect-shard-acknowledges.md) | fixed |
| [A suspension succeeded although a lost cluster's call was open](archive/suspension-misses-lost-services-call.md) | fixed |
| [A request that needed two archived epochs was never answered](archive/two-recalls-never-meet.md) | fixed |
| [Four places took the store's state for granted](archive/unchecked-answers-of-the-store.md) | fixed |
| [One unreadable page of the control group's log stopped all restore points](archive/unreadable-page-stops-points.md) | fixed |
| [A revoke during a wait for the archive saved a pasted token](archive/unseen-revoke-saves-token.md) | fixed |
| [A period's bundle lacked a revoked root that a restore had ended](archive/whole-bundle-lacks-restored-root.md) | fixed |

## authority

| bug | status |
|---|---|
| [No certificate just after an acknowledgement](authority/no-certificate-after-acknowledgement.md) | open |
| [The list of incidents counts a finished root once for each stopped carrier](authority/incident-list-counts-late-stops.md) | fixed in part |
| [After a rebind back to the birth root, children were still born under the other root](authority/rebind-back-changes-nothing.md) | fixed in part |
| [An identity's repeated CreateRoot is refused](authority/repeated-create-by-identity-is-refused.md) | fixed in part |
| [A seal's certificate places a carrier on a person's word, and names no person](authority/seal-names-no-person.md) | fixed in part |
| [A revoke ended a step whose parent lived on, although the new root was empty](authority/step-ends-before-parent.md) | fixed in part |
| [`GetActivity` showed a job as idle if it was sealed during the call](authority/activity-shows-sealed-job-idle.md) | fixed |
| [An amended effect was offered for amending again](authority/amend-lists-amended.md) | fixed |
| [An early amendment left lists stale](authority/amended-before-final.md) | fixed |
| [A webhook did not hear of a seal's amendment](authority/amended-seal-is-never-announced.md) | fixed |
| [An amendment gave no event](authority/amendment-gets-no-revision.md) | fixed |
| [The audit log recorded the resume of a service that was not resumed](authority/audit-invents-a-services-resume.md) | fixed |
| [A carrier's stop under one root is acknowledged while a descendant's call is open under another](authority/birth-roots-stop-passes-open-call.md) | fixed |
| [A block revoked newer roots, and called them live](authority/block-calls-revoked-roots-live.md) | fixed |
| [A label in the other Unicode form matched nothing](authority/block-unicode-form.md) | fixed |
| [A bundle passed with data in a directory's entry](authority/bundle-hides-data-in-a-directory.md) | fixed |
| [After an upgrade, a descendant is rebound to a root where its ancestor is stopped](authority/descendant-is-rebound-into-upgraded-stop.md) | fixed |
| [A root was called stopped while its earlier epoch was forced, or hidden from a limited key](authority/earlier-epoch-called-stopped.md) | fixed |
| [A request id that had matched nothing was forgotten](authority/empty-first-set-not-fixed.md) | fixed |
| [An empty scope was no limit at all](authority/empty-scope.md) | fixed |
| [An empty field widened a revoke, a suspension or a resume](authority/empty-selector-field-widens.md) | fixed |
| [A rebound carrier's finish under a suspended root got OUTCOME_UNKNOWN](authority/finish-under-suspended-holder-is-unknown.md) | fixed |
| [A bundle was called whole although it lacked a stopped carrier with an unknown outcome](authority/finished-carriers-stop-is-in-no-bundle.md) | fixed |
| [A search for a root that had finished found none of its incidents](authority/finished-root-hides-its-incident.md) | fixed |
| [The certificate of a forced partial stop verifies as quiescent](authority/forced-partial-stop-verifies-quiescent.md) | fixed |
| [A verifier that follows the format's page refuses a partial stop's certificate](authority/format-page-lacks-partial-stops.md) | fixed |
| [A rebound carrier's step was refused as soon as its new root was full](authority/full-new-root-refuses-step.md) | fixed |
| [A stop stayed half done for good, and its carrier went on committing](authority/half-done-stop-calls-live-carrier-revoked.md) | fixed |
| [A Resume that had ended nothing got OVERRULED](authority/idle-resume-is-overruled.md) | fixed |
| [A list of incidents since before 1970 never ended](authority/incidents-before-1970-spin.md) | fixed |
| [A list of incidents until a time counted later cuts](authority/incidents-until-counts-later-cuts.md) | fixed |
| [A resume answered INVALID after it had let roots run](authority/invalid-resume-resumes.md) | fixed |
| [A revoke got `KEY_REUSED`, and its block stood](authority/key-reused-leaves-block.md) | fixed |
| [A label's name in the other Unicode form was missed by a revoke and its block](authority/label-name-in-other-unicode-form.md) | fixed |
| [A late attempt of Renew undid a later renewal](authority/late-renewal-expires-renewed-root.md) | fixed |
| [A late retry of a service's resume ended a newer suspension](authority/late-resume-ends-newer-suspension.md) | fixed |
| [A leaked token was called stopped while its call could land](authority/leaked-token-exit-0.md) | fixed |
| [A finished run that had left was missing from its incident](authority/left-root-escapes-incident.md) | fixed |
| [A limited key listed the permits of another key's epoch](authority/limited-key-lists-foreign-permits.md) | fixed |
| [A limited revoker that could read all stopped nothing by label](authority/limited-revoker-with-auditor.md) | fixed |
| [During an upgrade, a list by a label with K missed a root that had the Kelvin sign](authority/list-misses-kelvin-sign.md) | fixed |
| [A key's first revoke spared roots, because another key had used its request id](authority/other-keys-request-id-spares-roots.md) | fixed |
| [Page tokens named other issuers' roots](authority/page-token-names-foreign-roots.md) | fixed |
| [A partial stop is shown as acknowledged while a descendant acts](authority/partial-stop-is-shown-acknowledged.md) | fixed |
| [A pending revoke hid a failure from scripts](authority/pending-hides-exit-1.md) | fixed |
| [A pending revoke did not name a carrier that went on](authority/pending-report-names-no-survivor.md) | fixed |
| [After a restore, a root whose revoke was pending had no incident](authority/pending-revoke-loses-its-incident.md) | fixed |
| [An identity passed the revoke and the block of its label by Reauthorize](authority/reauthorize-passes-identitys-label.md) | fixed |
| [The Go client's RebindBatch denied a rebind that had happened](authority/rebind-batch-denies-earlier-attempt.md) | fixed |
| [The Go client's Rebind denied what it had rebound](authority/rebind-forgets-earlier-attempts.md) | fixed |
| [A refused `permit abandon` had abandoned a permit](authority/refused-abandon-abandons.md) | fixed |
| [An `Unblock` got `NOT_FOUND`, and lifted a new block at one shard](authority/refused-unblock-lifts-block.md) | fixed |
| [A repeated stop was acknowledged while a child's call was open](authority/repeated-stop-is-falsely-acknowledged.md) | fixed |
| [The report said that a stopped carrier still acts](authority/report-says-stopped-carrier-still-acts.md) | fixed |
| [A revoke of exact epochs did not read its request id](authority/request-id-of-exact-epochs.md) | fixed |
| [The same revoke again cut newer roots at a shard that had been silent](authority/rerun-cuts-newer-roots.md) | fixed |
| [After a restore, the same `revoke --out` destroyed the saved certificate](authority/rerun-overwrites-final-certificate.md) | fixed |
| [A resume of two roots answered INVALID, and one ran again](authority/resume-invalid-resumes.md) | fixed |
| [A resume that had worked was reported as REVOKED](authority/resume-revoked-resumed.md) | fixed |
| [A partial stop's bundle verifies once its root is revoked, although a descendant's call may land](authority/revoke-makes-partial-stops-bundle-whole.md) | fixed |
| [A revoke with a request id was dropped if its caller hung up during an election](authority/revoke-with-id-dropped-at-hang-up.md) | fixed |
| [A root's id was read as a token](authority/root-id-read-as-secret.md) | fixed |
| [A scope of every request and every tool covered atomic effects](authority/scope-covers-atomic-effects.md) | fixed |
| [Only the first token on a line was revoked](authority/second-token-on-a-line.md) | fixed |
| [`revoke --carrier` hung and cut nothing while the shard of a former root was down](authority/silent-shard-keeps-stop-from-cutting.md) | fixed |
| [Slips at the command line exited 0](authority/slips-exit-0.md) | fixed |
| [`--out` left a lost cluster's certificate as the proof of a pending epoch](authority/stale-final-beside-provisional.md) | fixed |
| [A call about a healthy shard's root failed for another shard's fault](authority/stop-by-name-needs-other-shard.md) | fixed |
| [An authority that was low on disk refused every stop](authority/stop-is-refused-in-an-incident.md) | fixed |
| [A stop kept its finished root out of a later revoke's incident](authority/stop-keeps-root-out-of-later-incident.md) | fixed |
| [A stop neither fenced nor named a descendant that was born under another root](authority/stop-misses-descendant-born-elsewhere.md) | fixed |
| [The stop of a finished carrier waited for a sibling's permit, and was then forced](authority/stop-of-finished-carrier-takes-siblings-fate.md) | fixed |
| [The preview of a sealed carrier's stop called its live root revoked](authority/stop-preview-calls-live-root-revoked.md) | fixed |
| [A child acted after its parent's stop was acknowledged](authority/stop-spares-moved-child.md) | fixed |
| [A stop under a finished run was in no incident](authority/stop-under-ended-root-is-in-no-bundle.md) | fixed |
| [A stop's report hid a descendant if one of the carrier's roots was revoked](authority/stop-under-revoked-root-hides-descendant.md) | fixed |
| [A stopped or sealed carrier was told that its live root is revoked](authority/stopped-carrier-is-told-its-root-is-revoked.md) | fixed |
| [A stopped step held up the revoke of a root that it never had](authority/stopped-step-holds-new-roots-revoke.md) | fixed |
| [A stop's incident took in the other carriers of a finished run](authority/stops-incident-takes-strangers.md) | fixed |
| [A stream gave certificates after its trust was removed](authority/stream-outlives-removed-trust.md) | fixed |
| [A very late copy of a Suspend acted again](authority/suspend-repeats-when-very-late.md) | fixed |
| [A finish that got `SUSPENDED` is in a certificate](authority/suspended-finish-is-certified.md) | fixed |
| [A stop sent the operator to a tree that lacked the descendants](authority/tree-lacks-descendants-that-stop-refers-to.md) | fixed |
| [A holder with a key in its name cannot get its permit again after the upgrade](authority/upgraded-holder-loses-its-permit.md) | fixed |
| [A blocked root is reauthorized and acts, if 0.6.0 gave it a label with a secret](authority/upgraded-root-passes-its-block.md) | fixed |
| [After an upgrade, a stop spares a grandchild from the carrier's second root](authority/upgraded-stop-spares-line-of-second-root.md) | fixed |
| [After the upgrade, a stop spared a grandchild that 0.6.0 had rebound](authority/upgraded-stop-spares-moved-grandchild.md) | fixed |
| [A rebound workflow grew so large that no root could take it](authority/workflow-outgrows-every-rebind.md) | fixed |
| [A workload ended the operator's suspension of its own root](authority/workload-ends-operators-suspension.md) | fixed |

## edges

| bug | status |
|---|---|
| [An edge with a certificate for its balancer's name blocked a rotation of the CA](edges/balancers-certificate-blocks-rotation.md) | fixed |
| [Behind a balancer, a Go client stayed at a cut-off edge](edges/client-stays-at-cut-off-edge.md) | fixed |
| [A Go client never left an edge whose zone was cut off](edges/client-stays-in-cut-off-zone.md) | fixed |
| [An edge that was added again lost the operator's certificate and data directory](edges/edge-added-again-loses-its-certificate.md) | fixed |
| [Through an edge, a token that was too large was called an unknown API key](edges/edge-calls-large-token-unknown-key.md) | fixed |
| [While one sink is down, another's restart moves an edge to the third sink's odd upstream](edges/edge-stays-with-odd-node-in-a-tie.md) | fixed |
| [An edge that reached the sinks but no authority kept its callers, so their revokes were not made](edges/edge-without-authority-keeps-callers.md) | fixed |
| [An edge ends a stream of commits to a healthy service because another service is down](edges/failing-service-ends-others-stream.md) | fixed |
| [A planned handover ended the revokes that waited at an edge as OUTCOME_UNKNOWN](edges/handover-ends-waiting-revoke-at-edge.md) | fixed |
| [A killed `edge remove` left the edge in cluster.json for good](edges/killed-removal-leaves-edge-listed.md) | fixed |
| [An edge refuses most effects once its round trip to the nodes has grown by 250 ms](edges/longer-round-trip-throttles-edge.md) | fixed |
| [A good commit got `FORBIDDEN` because it shared a batch with another service's call](edges/mixed-batch-gets-forbidden.md) | fixed |
| [Through an edge, a runaway root got about half of another root's calls refused](edges/one-root-fills-edge-for-others.md) | fixed |
| [In an outage, an edge closed JSON callers' connections each second without notice](edges/outage-closes-hot-connections-unannounced.md) | fixed |
| [A short outage moved an edge to one odd node's settings for good](edges/outage-moves-edge-to-odd-nodes-settings.md) | fixed |
| [The protected clients refused the URL of a proxy at a development edge](edges/protected-client-refuses-dev-edge.md) | fixed |
| [An edge whose public URL was its service's host answered 404 to every proxied call](edges/public-name-answers-404-for-upstream.md) | fixed |
| [Python and TypeScript clients with many idle connections could not leave a cut-off edge](edges/sdks-idle-connections-stay-at-cut-off-edge.md) | fixed |
| [Behind a balancer, the Python and TypeScript clients stayed at a cut-off edge](edges/sdks-stay-at-cut-off-edge.md) | fixed |
| [One agent's waiting calls stalled the revokes that passed its edge](edges/waiting-agent-stalls-revokes-at-edge.md) | fixed |

## mcp

| bug | status |
|---|---|
| [A stdio server's list of tools once did not come](mcp/mcp-listing-hung-once.md) | open |
| [A revoke locked a rebound carrier out of a stdio server](mcp/mcp-rebound-carrier-locked-out.md) | fixed in part |
| [A task's id that was given out again showed a sibling's result](mcp/mcp-reused-id-gives-siblings-result.md) | fixed in part |
| [The gateway declined a rebound carrier's question](mcp/rebound-tasks-question-is-declined.md) | fixed in part |
| [A seal cancelled a live root's task](mcp/seal-cancels-waiting-task.md) | fixed in part |
| [A seal ended a live sibling's server](mcp/seal-ends-live-siblings-server.md) | fixed in part |
| [A failed read's helper acted after the acknowledgement](mcp/failed-read-starts-helper.md) | assumed |
| [Helpers that the gateway did not wait for](mcp/mcp-unseen-helpers.md) | assumed |
| [A helper that starts after a read's error outlasts the revoke](mcp/read-answered-with-error-starts-helper.md) | assumed |
| [A server's thread went on after its carrier's stop](mcp/stop-leaves-servers-thread.md) | assumed |
| [A sealed sub-agent's thread goes on after the stop of its parent](mcp/stop-spares-sealed-childs-thread.md) | assumed |
| [Unanswered tasks filled a live root](mcp/abandoned-tasks-fill-root.md) | fixed |
| [A task's question held a suspension](mcp/asking-task-holds-suspension.md) | fixed |
| [A confirmation made a tool pay after an acknowledged suspension](mcp/confirmation-passes-acknowledged-suspension.md) | fixed |
| [A process was evicted between two rounds of a call](mcp/eviction-between-rounds-uses-up-key.md) | fixed |
| [A failed read makes a revoke wait for another root's helper](mcp/failed-read-ties-revoke-to-others-helper.md) | fixed |
| [Failed reads use up a long-lived root's permits](mcp/failed-reads-fill-gateway.md) | fixed |
| [Finished jobs' failed reads make the gateway refuse every new carrier's reads](mcp/finished-jobs-failed-reads-block-root.md) | fixed |
| [A finished rebound carrier held a revoke without end](mcp/finished-rebound-carrier-holds-revoke.md) | fixed |
| [`--finished-within` ended a running MCP task whose announcement was lost](mcp/finished-within-ends-task-with-lost-answer.md) | fixed |
| [A gateway that was given another tool server kept the service's declarations](mcp/gateway-upstream-keeps-declarations.md) | fixed |
| [A gateway's handshake fails while the sinks are away](mcp/handshake-needs-cluster.md) | fixed |
| [A service stayed held after `service set` had ended](mcp/hold-outlives-its-command.md) | fixed |
| [An error with no id on a call's stream ends its permit as refused, while the tool works on](mcp/idless-error-ends-running-call.md) | fixed |
| [`make independent-check` failed at the MCP gateway](mcp/independent-check-fails-at-the-gateway.md) | fixed |
| [A late declaration lets a failed read's helper outlast the revoke](mcp/late-declaration-frees-reads-helper.md) | fixed |
| [A live parent cannot ask about its rebound child's task](mcp/live-parent-loses-rebound-childs-task.md) | fixed |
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
| [A read of a missing file held a revoke](mcp/missing-resource-holds-revoke.md) | fixed |
| [A read that failed long ago makes a revoke need the gateway](mcp/old-failed-read-holds-revoke.md) | fixed |
| [An older call's deadline threw away a new call's confirmation](mcp/older-calls-deadline-discards-confirmation.md) | fixed |
| [One call's end threw away another's confirmation](mcp/parallel-call-discards-confirmation.md) | fixed |
| [A rebound carrier's task stayed with its first root](mcp/rebound-carriers-task-stays-with-dead-root.md) | fixed |
| [A tool's call that is answered with 303 is recorded as committed](mcp/redirected-tool-call-is-committed.md) | fixed |
| [A settled spare is taken to cover a later read](mcp/settled-spare-covers-later-read.md) | fixed |
| [A stale view threw away a person's confirmation](mcp/stale-view-discards-confirmation.md) | fixed |
| [A stop breaks off a sibling's call that is declared to have no effects](mcp/stop-breaks-siblings-declared-call.md) | fixed |
| [A stop uses up the key of a sibling's call that is between two rounds](mcp/stop-breaks-siblings-round.md) | fixed |
| [The stop of a carrier without helpers kills a live sibling's helper](mcp/stop-kills-siblings-helper.md) | fixed |
| [A stop kills a live sibling's tool that has outlasted the gateway's timeout](mcp/stop-kills-siblings-slow-call.md) | fixed |
| [A suspension threw away an agent's confirmation](mcp/suspension-discards-agents-confirmation.md) | fixed |
| [A withheld task held the revoke until a person came](mcp/withheld-task-needs-person.md) | fixed |

## operating

| bug | status |
|---|---|
| [An interrupted `service add` cannot be finished once an edge has been added](operating/interrupted-service-add-loses-its-ports.md) | open |
| [The console stopped the wrong agents, or said what was not so](operating/console-untruths.md) | fixed in part |
| [A backup under test acknowledged the original's revoke](operating/copy-acknowledges-originals-revoke.md) | fixed in part |
| [A node died, or froze, with the reader of its log](operating/log-reader-gone.md) | fixed in part |
| [A refused `service add` used up the service's name](operating/refused-service-add-burns-name.md) | fixed in part |
| [Replacing a running sink stranded its proxied calls](operating/replace-strands-proxied-calls.md) | fixed in part |
| [A revoked API key started an epoch, and got its token](operating/revoked-key-gets-new-root.md) | fixed in part |
| [A copy that no offline move has marked passed for the original](operating/unmarked-copy-acts-on-original.md) | assumed |
| [The advice for a repeated `--claim` widened a trust](operating/advice-on-two-groups-widens-trust.md) | fixed |
| [`permit amend --from DIR` amended the effects of carriers outside the incident](operating/amend-from-directory-takes-strangers.md) | fixed |
| [`permit amend` ignored a second column of outcomes](operating/amend-ignores-second-outcome-column.md) | fixed |
| [`permit amend` refused the row of a key that had been retried](operating/amend-refuses-row-of-retried-key.md) | fixed |
| [`permit amend --from` silently skips the rows above a table's header](operating/amend-skips-rows-above-header.md) | fixed |
| [`permit amend --from` refuses an export whose title has a date with slashes](operating/amend-takes-date-for-carrier.md) | fixed |
| [One ledger row with fewer columns amended every unknown effect of its root](operating/amend-takes-rows-for-whole-root.md) | fixed |
| [`status` and `safe-to-restart` took a node that answers for fit](operating/answering-is-not-fitness.md) | fixed |
| [A live API key in a block's label reaches auditors and the archive](operating/blocks-label-shows-key.md) | fixed |
| [A busy node was taken for stopped, and cut off from its calls](operating/busy-node-taken-for-stopped.md) | fixed |
| [`revoke` said that a carrier stops only with its whole root](operating/carriers-id-is-told-to-revoke-root.md) | fixed |
| [Four commands left something out](operating/commands-leave-things-unsaid.md) | fixed |
| [A link in Busiest turned into another root's](operating/console-busiest-link-changes-root.md) | fixed |
| [The console said that a sealed carrier does not exist](operating/console-denies-sealed-carrier.md) | fixed |
| [The console lifted a newer block, or ended a newer suspension of a service, than it had shown](operating/console-ends-newer-block-or-suspension.md) | fixed |
| [The console misreported resumes](operating/console-misreports-resumes.md) | fixed |
| [A console page that was opened while its node was down never loaded](operating/console-page-never-loads-after-outage.md) | fixed |
| [The console said that a stopped, rebound carrier may go on](operating/console-says-stopped-carrier-may-go-on.md) | fixed |
| [The console stopped a carrier under a root that its question had not shown](operating/console-stop-takes-unshown-root.md) | fixed |
| [The console told a limited key that there are no roots or effects](operating/console-tells-limited-key-nothing-exists.md) | fixed |
| [A root's page called a stopped carrier live, and one that ran on revoked](operating/console-tree-misstates-stopped-carriers.md) | fixed |
| [The console worded stops as revoked roots](operating/console-words-stops-as-roots.md) | fixed |
| [A marked copy at a stopped node's address acknowledged the original's revoke](operating/copy-at-down-nodes-address-takes-revoke.md) | fixed |
| [A backup under test ended the original's suspension of a service](operating/copy-ends-originals-suspension.md) | fixed |
| [Commands with a copy's cluster file acted on the original](operating/copys-commands-act-on-original.md) | fixed |
| [A moved copy's `status` gave the original's URLs as its own nodes', and called them up](operating/copys-status-shows-originals-urls.md) | fixed |
| [dev deleted the operator's new key](operating/dev-forgets-new-operator-key.md) | fixed |
| [dev overwrote its only operator key](operating/dev-loses-operator-key.md) | fixed |
| [`rootfence dev` does not start on a copy of its directory](operating/dev-never-starts-on-its-backup.md) | fixed |
| [A distrusted key came back into trust.json](operating/distrusted-key-returns-to-trust-file.md) | fixed |
| [A distrusted key of a lost cluster came back into trust.json](operating/earlier-key-returns-to-trust-file.md) | fixed |
| [An edge that was removed and added again kept its old port and services](operating/edge-added-again-keeps-old-settings.md) | fixed |
| [An edge with a certificate of its own passed for silent](operating/edge-with-own-certificate-passes-for-silent.md) | fixed |
| [The comment on `ended` promised that a carrier makes no new effect](operating/ended-promised-a-fence.md) | fixed |
| [`incident show` exited 0 while an effect could still land](operating/incident-show-exits-0-while-pending.md) | fixed |
| [The keeper overwrote the nodes' keys with those of an older backup](operating/keeper-overwrites-newer-keys.md) | fixed |
| [A late attempt of SetService brought back a withdrawn scope](operating/late-service-set-widens-scope.md) | fixed |
| [A node whose log was not being read froze its replicas](operating/log-reader-stalled.md) | fixed |
| [A mistyped carrier spoiled an incident's directory for good](operating/mistyped-stop-spoils-directory.md) | fixed |
| [Moving nodes back after `set-address --offline` stopped every service](operating/moving-back-after-offline-move.md) | fixed |
| [A new revoke exited 0 and stopped nothing, after an earlier one had ended as pending](operating/new-revoke-takes-ended-revokes-set.md) | fixed |
| [Commands for nodes let mistakes through](operating/node-commands-let-mistakes-through.md) | fixed |
| [A node that was removed elsewhere still got new keys](operating/node-removed-elsewhere-stays-in-plan.md) | fixed |
| [One offline move locked the operator's directory out of the running cluster](operating/offline-move-locks-operator-out.md) | fixed |
| [An offline move wrote files with which no node of 0.6.0 could start](operating/offline-move-locks-out-old-nodes.md) | fixed |
| [`verify` exited 0 for an old bundle that lacked a root](operating/old-bundle-lacks-a-root.md) | fixed |
| [An old copy of the directory sent new nodes to the archive's old place](operating/old-copy-adds-service-at-old-archive.md) | fixed |
| [`edge remove` in an old copy left the edge's key valid](operating/old-copy-removes-edge-and-leaves-key.md) | fixed |
| [An old copy of the directory took a shared service from a node](operating/old-copy-takes-service-from-node.md) | fixed |
| [`archive set` took an unknown CA for a cluster that is down](operating/old-directory-after-tls-rotation.md) | fixed |
| [`set-address --offline` in an old copy undoes a rotation](operating/old-directory-offline-address.md) | fixed |
| [`node replace` in an old copy removed the node, and then failed at every repeat](operating/old-directory-replace-never-ends.md) | fixed |
| [An old copy of the directory undid a rotation](operating/old-directory-undoes-rotation.md) | fixed |
| [`archive set` in an old copy undoes a rotation while the cluster is down](operating/old-directory-while-down.md) | fixed |
| [`archive set` took a refused API key for a cluster that is down](operating/old-directory-with-revoked-key.md) | fixed |
| [After an older trust.json was put back, an active key stayed out of it unseen](operating/older-trust-file-loses-active-key.md) | fixed |
| [A marked copy acknowledged a revoke that was made with the original's cluster file](operating/originals-revoke-goes-to-marked-copy.md) | fixed |
| [`--from DIR` left out the carriers' stops in that directory](operating/out-directory-forgets-carriers-stop.md) | fixed |
| [Pages that disagreed with each other, or with the code](operating/pages-and-code-disagreed.md) | fixed |
| [Pages of 0.6.0 contradicted each other or the code](operating/pages-contradicted-each-other.md) | fixed |
| [A paused edge brought back a removed trust, a withdrawn declaration or observe mode](operating/paused-edge-undoes-later-change.md) | fixed |
| [A worker's live token in its permit's operation, holder or reference reaches auditors](operating/permits-texts-show-token.md) | fixed |
| [A name such as `db1.e30.example.com` was taken for a token](operating/plain-name-is-taken-for-token.md) | fixed |
| [Prune could delete a row whose permit was open](operating/prune-trusts-one-nodes-map.md) | fixed |
| [The README's go get did not give a program that builds](operating/readme-go-get.md) | fixed |
| [`rotate reclaim` gave up a key that sinks had loaded](operating/reclaim-misses-loaded-key.md) | fixed |
| [After a removal from elsewhere, an offline move left the cluster down](operating/removal-elsewhere-breaks-offline-move.md) | fixed |
| [A repair left no line in the log](operating/repair-leaves-no-line.md) | fixed |
| [A repeated filter dropped its first value](operating/repeated-flag-drops-its-first-value.md) | fixed |
| [An interrupted move of a partition on a shared sink cannot be run again](operating/repeated-move-is-called-swapped.md) | fixed |
| [A repeated `service add` made another key under the same id](operating/repeated-service-add-makes-other-key.md) | fixed |
| [A repeated `service add` made another key while the service had no leader](operating/repeated-service-add-without-leader.md) | fixed |
| [A node that was replaced during a move left its packs behind](operating/replaced-node-skips-move.md) | fixed |
| [`resume` through an edge fails for a service's suspension that has ended](operating/resume-at-edge-names-ended-suspension.md) | fixed |
| [`resume` exited 0 while the root's service still refused it](operating/resume-exits-0-at-suspended-service.md) | fixed |
| [A key was reported retired while it was still the active one](operating/retire-without-use.md) | fixed |
| [A retired signing key stayed in the operator's directory](operating/retired-signing-key-stays-in-directory.md) | fixed |
| [A revoked key got profiles from a node that was cut off](operating/revoked-key-profiles-cut-off-node.md) | fixed |
| [A revoked key still got certificates on an open stream](operating/revoked-key-stream.md) | fixed |
| [A rotation during an upgrade wrote keys that old nodes could not read](operating/rotate-in-upgrade-stops-old-nodes.md) | fixed |
| [A rotation put a removed key back into trust.json](operating/rotation-trusts-removed-key-again.md) | fixed |
| [`safe-to-restart` said yes while another member was stopping](operating/safe-to-restart-beside-stopping-node.md) | fixed |
| [`safe-to-restart` said yes although the two remaining members could not reach each other](operating/safe-to-restart-with-broken-link.md) | fixed |
| [Nodes that were started before `bootstrap` got advice that went in a circle](operating/serve-before-bootstrap.md) | fixed |
| [A new service had two replicas of a partition on one machine](operating/service-add-two-replicas-on-one-machine.md) | fixed |
| [A second wrong address passed while its partition held an election](operating/set-address-during-an-election.md) | fixed |
| [`node set-address` left the old URLs in every `edge.json`](operating/set-address-leaves-edges-behind.md) | fixed |
| [A silent shard turned a root's row into a comment](operating/silent-shard-turns-row-into-comment.md) | fixed |
| [A sorted list spared a root whose id begins with #](operating/sorted-list-spares-root-with-hash.md) | fixed |
| [A marked copy acknowledged the revoke of the original's key](operating/stale-address-reaches-copy-in-outage.md) | fixed |
| [`safe-to-restart` said yes while a follower's disk was stalled](operating/stalled-disk-safe-to-restart.md) | fixed |
| [With one broken link, `status` called a serving node silent](operating/status-calls-linked-node-dead.md) | fixed |
| [`revoke --carrier` stops a carrier under a root that its question did not show](operating/stop-prompt-takes-unshown-root.md) | fixed |
| [Stopping a backup under test made the original refuse every API key](operating/stopped-copy-locks-original-out.md) | fixed |
| [A report counted shared survivors twice](operating/summary-counts-survivors-twice.md) | fixed |
| [A pending stop in a list kept `suspend` from the live roots](operating/suspend-of-list-with-stop-spares-roots.md) | fixed |
| [The table of `root list` named another root than the listed one](operating/table-revokes-root-without-its-space.md) | fixed |
| [After a rotation of the CA in Kubernetes, no exit was attested any more](operating/tls-rotation-ends-attesting.md) | fixed |
| [`top --root` called a root that does not exist quiet](operating/top-calls-unknown-root-quiet.md) | fixed |
| [Two copies of the directory each sent the operator to the other](operating/two-copies-refuse-each-other.md) | fixed |
| [Two copies of the directory rotate to the same revision](operating/two-copies-same-revision.md) | fixed |
| [`node move` reported success after repair had undone the move](operating/undone-move-reports-success.md) | fixed |
| [A binary read with an unknown field succeeded at one node, and got `UNAVAILABLE` at the others](operating/unknown-field-hangs-reads.md) | fixed |
| [A distrusted key that was not yet retired came back into trust.json](operating/unretired-key-returns-to-trust-file.md) | fixed |
| [`node vouch` could not reach a node that was moved with `--offline`](operating/vouch-after-offline-move.md) | fixed |

## overload

| bug | status |
|---|---|
| [A mass revoke took sinks to five times their memory limit](overload/mass-revoke-passes-memory-limit.md) | fixed in part |
| [Another partition's outage stalled a rebound carrier's reads for 15 s](overload/silent-partition-stalls-reads.md) | fixed in part |
| [Abandoning a permit at an overloaded service ended authority nodes](overload/abandon-at-full-partition-kills-authority.md) | fixed |
| [A broken gRPC message ended its stream before earlier calls were answered](overload/broken-message-drops-earlier-answers.md) | fixed |
| [A burst of stops under one large root mostly timed out](overload/burst-of-stops-times-out.md) | fixed |
| [Many clients took a crowded cluster for silent](overload/crowded-cluster-taken-for-silent.md) | fixed |
| [Edges keep a peak's calls for up to a minute](overload/edge-keeps-stale-calls.md) | fixed |
| [An edge far from idle nodes refused effects](overload/far-edge-refuses-light-load.md) | fixed |
| [A gRPC message of over 32 MiB is refused with no reason](overload/huge-grpc-message-has-no-reason.md) | fixed |
| [A huge message ended its stream before earlier calls were answered](overload/huge-message-drops-earlier-answers.md) | fixed |
| [One hung API made every sink exit](overload/hung-upstream-ends-every-sink.md) | fixed |
| [One hung API kept every new caller out of an edge](overload/hung-upstream-shuts-edge-to-all.md) | fixed |
| [Under a memory limit, a large revoke never got its answer](overload/large-reply-never-arrives.md) | fixed |
| [Stopping one root's carriers stalled all other roots](overload/many-stops-stall-other-roots.md) | fixed |
| [A mass revoke on few cores caused elections, and live roots got STALE_VIEW](overload/mass-revoke-stalls-live-roots.md) | fixed |
| [A crowded cluster did not recover from a peak](overload/no-recovery-after-peak.md) | fixed |
| [One batch of replays could ask for a reply of 264 MiB](overload/replays-have-no-bound.md) | fixed |
| [A hundred amendments made a certificate unobtainable](overload/revisions-outgrow-a-frame.md) | fixed |
| [One root's scoped spawns stalled every other root's](overload/scoped-spawns-stall-others.md) | fixed |
| [Revoking many holders of the same carriers stalled other roots](overload/shared-carriers-revoke-stalls-others.md) | fixed |
| [A large revoke gave up cuts, and waited while their roots acted](overload/waiting-revoke-leaves-roots-live.md) | fixed |

## postgres-and-river

| bug | status |
|---|---|
| [A job whose COMMIT is always cancelled runs again for ever](postgres-and-river/cancelled-commit-ignores-jobs-attempts.md) | open |
| [The table of attempts grows for ever if the admitting service has no DB](postgres-and-river/other-guards-rows-are-never-pruned.md) | open |
| [An outage still loses the later follow-ups of a job that has acted](postgres-and-river/outage-times-out-follow-ups.md) | open |
| [Behind PgBouncer, a stopped process holds up a revoke](postgres-and-river/pgbouncer-stopped-holder-holds-revoke.md) | open |
| [A plugin that encrypts arguments made a repeated insert act twice](postgres-and-river/plugin-makes-repeated-insert-act-twice.md) | open |
| [A slow COMMIT behind a full PgBouncer is rolled back](postgres-and-river/slow-commit-behind-full-pooler.md) | open |
| [A refused follow-up held the revoke that had refused it](postgres-and-river/follow-up-insert-holds-revoke.md) | fixed in part |
| [A suspension spent a River job's attempt](postgres-and-river/suspension-spends-jobs-attempt.md) | fixed in part |
| [The advice of KEY_REUSED loses a live agent's duplicate](postgres-and-river/advised-cancel-loses-heirs-job.md) | fixed |
| [A COMMIT that was cancelled before its standby had it was confirmed](postgres-and-river/cancelled-commit-before-standby.md) | fixed |
| [A guard's Close did not order its settlements before its return](postgres-and-river/close-without-ordering.md) | fixed |
| [pgguard rolls back a COMMIT that waits 10 s for a lock, though nothing is revoked](postgres-and-river/commit-that-waits-for-lock-fails.md) | fixed |
| [An old primary's permits starved the resolver](postgres-and-river/failover-starves-resolver.md) | fixed |
| [A rebound duplicate of a unique job stops counting once the job has completed](postgres-and-river/finished-job-forgets-rebound-duplicate.md) | fixed |
| [A duplicate whose scope forbids a unique job keeps it from later duplicates](postgres-and-river/forbidden-heir-loses-unique-job.md) | fixed |
| [A unique River job that passes to a live duplicate completes without its follow-up](postgres-and-river/heir-loses-stopped-follow-up.md) | fixed |
| [A unique job that passes to a duplicate skips the steps that were done for the stopped parent](postgres-and-river/heir-skips-resumable-steps.md) | fixed |
| [An insert that was repeated across the upgrade acted twice](postgres-and-river/insert-repeated-across-upgrade-acts-twice.md) | fixed |
| [A job that failed at an old worker was cancelled by a new one](postgres-and-river/job-retried-by-other-release-is-cancelled.md) | fixed |
| [A stop in a unique job's last attempt loses the live duplicate](postgres-and-river/last-attempts-stop-loses-heir.md) | fixed |
| [A unique job never passes to a duplicate beyond its 200th heir](postgres-and-river/late-duplicate-leaves-no-heir.md) | fixed |
| [One parent's stopped duplicates use up all of a unique job's heirs](postgres-and-river/one-parent-fills-jobs-heirs.md) | fixed |
| [A committed transaction is missing from the ledger after another service has pruned its row](postgres-and-river/other-services-prune-voids-commit.md) | fixed |
| [A process that died while PostgreSQL hung left a permit for a person](postgres-and-river/pg-hang-and-restart-needs-person.md) | fixed |
| [Work that commits in plain pgx never committed under pgguard](postgres-and-river/pg-ordinary-work-never-commits.md) | fixed |
| [The mark failed effects behind a busy PgBouncer](postgres-and-river/pgbouncer-queue-fails-marked-effects.md) | fixed |
| [A rebound agent's unique job was lost with its former root](postgres-and-river/rebound-agents-unique-job-is-lost.md) | fixed |
| [A unique job runs twice in the root that its duplicate was rebound to](postgres-and-river/rebound-heir-runs-unique-job-twice.md) | fixed |
| [A rebound agent's unique job ran twice](postgres-and-river/rebound-parents-unique-job-runs-twice.md) | fixed |
| [A refused follow-up let a revoke be acknowledged while a call was under way](postgres-and-river/refused-insert-acknowledges-call-under-way.md) | fixed |
| [A unique job with a retired token swallows its parent's next insert](postgres-and-river/retired-key-swallows-parents-insert.md) | fixed |
| [A retry at a worker of another release sent another upstream key](postgres-and-river/retry-at-other-release-changes-upstream-key.md) | fixed |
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
| [A resolver of another role did not cancel a slow COMMIT](postgres-and-river/signalling-resolver-leaves-slow-commit.md) | fixed |
| [pgguard hung on a connection that fell silent at COMMIT](postgres-and-river/silent-connection-hangs-commit.md) | fixed |
| [pgguard rolled back every COMMIT that took over 10 s](postgres-and-river/slow-commit-never-commits.md) | fixed |
| [A rebound unique job runs twice once its first carrier is stopped](postgres-and-river/stop-after-rebind-runs-unique-job-twice.md) | fixed |
| [A rebound unique job that has completed runs again once its carrier is stopped](postgres-and-river/stop-repeats-finished-rebound-job.md) | fixed |
| [A parent's stopped duplicate of a unique job swallows its next insert](postgres-and-river/stopped-heir-swallows-parents-insert.md) | fixed |
| [A unique job spends a second on each stopped duplicate](postgres-and-river/stopped-heirs-delay-unique-job.md) | fixed |
| [A stopped carrier's unique job swallowed a live sibling's insert](postgres-and-river/stopped-siblings-unique-job-swallows-insert.md) | fixed |
| [A suspension made a job with one attempt act twice](postgres-and-river/suspension-repeats-jobs-effect.md) | fixed |
| [A table of attempts without `COLLATE "C"` is no longer pruned](postgres-and-river/table-without-collation-is-never-pruned.md) | fixed |
| [Two promotions gave one identity](postgres-and-river/two-promotions-one-identity.md) | fixed |
| [A unique job ran twice under one root](postgres-and-river/unique-job-runs-twice-under-one-root.md) | fixed |

## providers

| bug | status |
|---|---|
| [A provider's retry revoked roots that an uninformed node had created since the first delivery](providers/uninformed-node-loses-later-roots.md) | fixed in part |
| [A signal that was sent again after a 503 revoked later roots](providers/signal-retry-takes-later-roots.md) | assumed |
| [A 204 spared a person's roots, if its token had got a 503 for someone else](providers/bearer-for-another-subject-spares.md) | fixed |
| [An OAuth token of the type BearerToken failed every request](providers/bearertoken-type-refused.md) | fixed |
| [A healthy node spent its allowance of unchecked events on unsigned tokens](providers/healthy-node-stores-unsigned-bounds.md) | fixed |
| [The audit log had the query of a provider's keys URL](providers/provider-url-query-in-audit.md) | fixed |
| [A restart made the cluster forget a missed signal](providers/restart-clears-missed-signal.md) | fixed |
| [A provider's used revocation token worked as an identity](providers/revocation-token-passes-for-identity.md) | fixed |
| [A genuine token by an issuer's new key was called forged](providers/rotated-issuer-key-is-called-forged.md) | fixed |
| [An event was taken for a repeat of one of another type](providers/signal-of-another-kind-taken-for-repeat.md) | fixed |
| [A provider's event acted again after a restore](providers/signal-repeats-after-restore.md) | fixed |
| [A provider's event acted again after the upgrade from version 3](providers/signal-repeats-after-upgrade.md) | fixed |
| [A signal's report omitted a root whose call could still land](providers/signal-report-omits-pending-root.md) | fixed |
| [A signal that was sent again had no report, or part of one](providers/signal-retry-loses-report.md) | fixed |
| [`status` forgot a missed signal while the store was down](providers/status-forgets-miss-without-store.md) | fixed |
| [A Global Token Revocation cut nothing while the authority waited for the archive](providers/token-revocation-cuts-nothing-while-suspect.md) | fixed |
| [A key that could not be read was dropped unseen](providers/unreadable-key-is-dropped-unseen.md) | fixed |
| [A key that a healthy issuer had withdrawn went on working](providers/withdrawn-issuer-key-still-works.md) | fixed |

## proxy

| bug | status |
|---|---|
| [Two siblings that mean two equal effects get one](proxy/equal-calls-of-siblings-are-one.md) | open |
| [`service add --shared` cannot be given up half way](proxy/half-added-service-stays.md) | open |
| [A plain 201 with a `Location` holds its revoke](proxy/location-of-no-job-holds-revoke.md) | open |
| [Two siblings get one payment, and the certificate counts two](proxy/siblings-share-one-payment.md) | open |
| [A sibling's repeat of a redirected request pays again after an upgrade from 0.5.0](proxy/upgrade-changes-redirected-upstream-key.md) | open |
| [An attempt that a node of 0.4.0 left open holds its revoke after the upgrade](proxy/upgraded-follower-never-voids.md) | open |
| [`service set --job-never` panicked an authority of 0.4.0, which could not restart](proxy/job-never-crashes-old-authority.md) | fixed in part |
| [Allowing a header that was left out changed keys](proxy/left-out-header-allowed-pays-twice.md) | fixed in part |
| [An edge that started while its predecessor drained never had its lock](proxy/quick-restart-leaves-edge-no-lock.md) | fixed in part |
| [Following a 303 could give `KEY_REUSED`](proxy/redirect-key-reused.md) | fixed in part |
| [A retry after a followed 307 got `KEY_REUSED`](proxy/retry-after-307-gets-422.md) | fixed in part |
| [A retry after a 307 that led to a job never got its answer](proxy/retry-after-307-to-a-job-never-replays.md) | fixed in part |
| [A request without a token was sent after observe mode had ended](proxy/request-outwaits-observe-mode.md) | assumed |
| [Allowing a tenant's header made two tenants' payments one](proxy/allowed-tenant-header-merges-payments.md) | fixed |
| [A second boundary took an override past the check](proxy/boundary-decoy-passes-override.md) | fixed |
| [A retry through a 307 with brackets got 422 from Python's clients](proxy/bracket-in-hop-gets-422.md) | fixed |
| [A request without a token lands after a suspension if its node pauses briefly](proxy/briefly-paused-proxy-escapes-suspension.md) | fixed |
| [A key such as `3,3` lost its replay at the upgrade](proxy/comma-key-loses-its-replay.md) | fixed |
| [A copy of a redirected request got `KEY_REUSED`, though its effect had happened](proxy/copy-of-redirected-request-gets-422.md) | fixed |
| [A suspension that waits for a dead edge's request does not end after the minute](proxy/dead-edge-holds-waiting-suspension.md) | fixed |
| [With a dead node, an observed service's suspension with a short wait never succeeds](proxy/dead-node-fails-short-suspensions.md) | fixed |
| [A `service set` just after a proxy's first start kept half of a list](proxy/early-set-forgets-configured-headers.md) | fixed |
| [An edge kept the settings of a node that was down](proxy/edge-keeps-dead-nodes-settings.md) | fixed |
| [An edge's public name chose a service](proxy/edges-public-name-chooses-service.md) | fixed |
| [After an edit of the header lists, another request got the first one's receipt](proxy/edit-undone-replays-another-request.md) | fixed |
| [A declaration about an edited upstream ended the old one's permits](proxy/edited-upstream-declaration-ends-old-permit.md) | fixed |
| [An upstream that was edited in node.json inherited another's word](proxy/edited-upstream-keeps-resolver.md) | fixed |
| [A 202 with an empty body replayed as `IN_PROGRESS`](proxy/empty-202-has-no-replay.md) | fixed |
| [A new `--final-status` did not end a read that had got that status](proxy/final-status-leaves-reads-open.md) | fixed |
| [A finding that could not show a job ended the job's permit](proxy/finding-ends-running-job.md) | fixed |
| [A finding overtook a healthy proxy's answer](proxy/finding-overtakes-healthy-answer.md) | fixed |
| [`--finished-within` ended the job of a call in `--job-never`](proxy/finished-within-ends-found-job-of-job-never.md) | fixed |
| [`--finished-within` ended a running job whose 202 was lost](proxy/finished-within-ends-job-with-lost-answer.md) | fixed |
| [The declared time ended a job that was seen to run](proxy/finished-within-ends-running-job.md) | fixed |
| [The proxy cut off a read that would have ended by itself](proxy/flowing-read-cut-leaves-permit.md) | fixed |
| [A found 202 with a refused job was certified as committed](proxy/found-202-with-refused-status-is-committed.md) | fixed |
| [A found 202's body ended a job that still ran](proxy/found-202s-body-ends-headers-job.md) | fixed |
| [A lost 406 was certified as refused](proxy/found-406-counts-as-no-effect.md) | fixed |
| [A finding with the status 500 ended the permit of a running job](proxy/found-500-ends-running-job.md) | fixed |
| [The retry of a lost range got other bytes](proxy/found-range-gives-other-bytes.md) | fixed |
| [A found answer showed a secret in UTF-16](proxy/found-utf16-answer-shows-secret.md) | fixed |
| [Going back to a proxy's first upstream gave it the other's credential](proxy/going-back-to-first-upstream.md) | fixed |
| [A change went through unchecked when its caller hung up](proxy/hang-up-skips-the-checks.md) | fixed |
| [A header that was made varying during an upgrade changed keys](proxy/header-set-in-upgrade-pays-twice.md) | fixed |
| [Changing a header's setting changed what a key stood for](proxy/header-setting-breaks-replay.md) | fixed |
| [A passing fault during a 307 gave a final 403](proxy/hop-without-news-is-forbidden.md) | fixed |
| [A queued job was committed if its answer was XML, a list, or trimmed](proxy/job-in-other-format-is-committed.md) | fixed |
| [An agent had the proxy poll a path outside its scope](proxy/job-poll-passes-the-scope.md) | fixed |
| [A job that said "Succeeded" held its revoke, since "succeeded" was set](proxy/job-status-in-another-case.md) | fixed |
| [A job whose status was still null or absent was `committed`](proxy/job-with-no-status-yet.md) | fixed |
| [A key that was repeated on one line made a second effect](proxy/joined-keys-make-second-effect.md) | fixed |
| [A quiet stream with a key is not cut off a minute after its agent has gone](proxy/keyed-quiet-stream-outlasts-its-agent.md) | fixed |
| [A keyed stream that has sent only its headers outlasts its agent](proxy/keyed-stream-without-events-outlasts-its-agent.md) | fixed |
| [A read that started a job was taken for a poll](proxy/known-status-path-hides-new-job.md) | fixed |
| [An agent's last poll of a finished job held its revoke](proxy/late-poll-holds-revoke.md) | fixed |
| [A later `--no-effects` matched a permit's label, and not its call](proxy/later-declaration-matches-label.md) | fixed |
| [A new `--no-effects` did not end a call that was under way](proxy/later-no-effects-ends-nothing.md) | fixed |
| [A suspension is listed as acknowledged while a request without a token is under way](proxy/listed-suspension-ignores-unfenced-call.md) | fixed |
| [The read after a long 303 got 422 at another proxy](proxy/long-303-gets-422-elsewhere.md) | fixed |
| [An answer with a very long `Location` left its permit open](proxy/long-location-leaves-permit-open.md) | fixed |
| [A multipart/related upload was read as JSON](proxy/multipart-related-taken-for-json.md) | fixed |
| [The manual's nginx configuration refused a large identity token](proxy/nginx-example-refuses-large-token.md) | fixed |
| [The manual's nginx configuration sent a call twice](proxy/nginx-example-sends-call-twice.md) | fixed |
| [With both declarations, a read's error was its key's answer for good](proxy/no-effects-error-keeps-key.md) | fixed |
| [An old caller could not follow a redirect to another server](proxy/observe-breaks-outside-redirect.md) | fixed |
| [An S3 client that signs for itself could not pass in observe mode](proxy/observe-breaks-s3-signature.md) | fixed |
| [In observe mode an upload was cut off after 30 s](proxy/observe-cuts-long-upload.md) | fixed |
| [A request without a token lands after a suspension if observe mode was turned off first](proxy/observe-off-hides-call-from-suspension.md) | fixed |
| [A request without a token passed the list of allowed calls](proxy/observe-passes-the-allow-list.md) | fixed |
| [In observe mode, clean answers in another charset were withheld](proxy/observe-withholds-clean-answers.md) | fixed |
| [In a rolling upgrade, a 0.4.0 leader ended a job that was not listed yet](proxy/old-leader-ends-unlisted-job.md) | fixed |
| [One root's uploads took every file for bodies](proxy/one-root-takes-all-files-for-bodies.md) | fixed |
| [A request with one more header got another request's receipt](proxy/other-header-gets-first-receipt.md) | fixed |
| [A redirected request that never ran was told `committed`](proxy/other-request-told-committed.md) | fixed |
| [A decoy in Content-Type took an override past the check](proxy/override-passes-the-check.md) | fixed |
| [Giving a service its own edge stranded the calls at a shared one](proxy/own-edge-strands-shared-calls.md) | fixed |
| [A plain resource with an id such as an address held its revoke](proxy/plain-id-holds-revoke.md) | fixed |
| [With a job path, plain writes lost their replays](proxy/plain-write-loses-replay.md) | fixed |
| [After an upgrade or a key's rotation, a poll held the revoke](proxy/poll-after-upgrade-holds-revoke.md) | fixed |
| [A 404 ended a job that was still running](proxy/presumed-job-ends-on-404.md) | fixed |
| [A proxy on a node with no replica of its service answered 503 for good](proxy/proxy-with-no-replica-never-serves.md) | fixed |
| [A job that had already failed in its first answer was certified as committed](proxy/quickly-failed-job-is-certified-committed.md) | fixed |
| [A stream that sent nothing held a revoke](proxy/quiet-subscription-holds-revoke.md) | fixed |
| [A range came with the whole object's checksum](proxy/range-keeps-whole-checksum.md) | fixed |
| [A read at the end of 303, 307 and 303 got 422 at another proxy](proxy/read-after-303-307-303-gets-422.md) | fixed |
| [A read of the cluster "may have taken effect"](proxy/read-may-have-taken-effect.md) | fixed |
| [A read that started the next job was taken for a poll](proxy/read-starts-job-unseen.md) | fixed |
| [A read that started a second job was taken for a poll of the first](proxy/read-with-more-parameters-hides-job.md) | fixed |
| [A rebound carrier's poll held its new root's revoke](proxy/rebound-poll-holds-revoke.md) | fixed |
| [A 303 and then a 307 gave `KEY_REUSED`](proxy/redirect-303-then-307-gets-422.md) | fixed |
| [A 301, a 302 or a tool's error counted as `committed`, also if nothing happened](proxy/redirect-counts-as-committed.md) | fixed |
| [A replaced sink passed requests without a token after `observe off`](proxy/removed-proxy-still-observes.md) | fixed |
| [A repeated 307 said `not_processed` of a key that had taken effect](proxy/repeated-307-says-not-processed.md) | fixed |
| [Withdrawing the job flags let a resolver end a running job](proxy/replaced-settings-end-running-job.md) | fixed |
| [A node that had just started answered replays with STALE_VIEW](proxy/replay-at-a-starting-node.md) | fixed |
| [A resolver's `committed` ended a job that was still running](proxy/resolver-202-ends-running-job.md) | fixed |
| [A resolver is asked about another path than the request had, and the certificate can then miss an effect](proxy/resolver-gets-blotted-operation.md) | fixed |
| [A resolver's `failed` voids a write that the API had accepted with a 202](proxy/resolver-voids-accepted-job.md) | fixed |
| [An unchanged retry got 422 after two more changes of the settings](proxy/retry-422-after-settings.md) | fixed |
| [A retry was led to a location that had not taken its key](proxy/retry-after-changing-307-gets-422.md) | fixed |
| [A running job was `committed` at one 400](proxy/running-job-ends-at-a-400.md) | fixed |
| [Scopes saw another path than the API did](proxy/scope-matches-another-path.md) | fixed |
| [A request without a token lands after a suspension if its node stays silent](proxy/silent-proxy-escapes-suspension.md) | fixed |
| [The alias for the base with a slash passed a scope](proxy/slash-path-passes-the-scope.md) | fixed |
| [A slow answer with a length had no receipt](proxy/slow-answer-has-no-receipt.md) | fixed |
| [A slow read was cut off while its agent retried it](proxy/slow-read-is-cut-off-while-its-agent-retries.md) | fixed |
| [A SOAP request with one boundary was refused](proxy/soap-boundary-refused.md) | fixed |
| [A sink without a replica refuses a newly added shared service](proxy/spare-sink-refuses-added-service.md) | fixed |
| [A node that missed a change served by the old settings](proxy/stale-node-serves-by-old-settings.md) | fixed |
| [A stop missed a job because a sibling had one at the same URL](proxy/stop-misses-job-taken-for-poll.md) | fixed |
| [One stream of events held a suspension for good](proxy/subscription-holds-suspension.md) | fixed |
| [A suspension made a slow read's key answer 424 for good](proxy/suspension-loses-reads-answer.md) | fixed |
| [A trailing slash widened a scope](proxy/trailing-slash-widens-scope.md) | fixed |
| [A request without a token landed after its service's suspension had succeeded](proxy/unfenced-call-outlasts-suspension.md) | fixed |
| [A stream that answers a POST without a token holds a suspension without end](proxy/unfenced-post-stream-holds-suspension.md) | fixed |
| [An upload without a token landed after a suspension](proxy/unfenced-upload-outlasts-suspension.md) | fixed |
| [An answer whose charset is in no registry was withheld](proxy/unknown-charset-loses-answer.md) | fixed |
| [An answer that the proxy had not kept hid its job](proxy/unread-answer-hides-job.md) | fixed |
| [Upgrading all of a service's nodes at once strands a proxy's calls](proxy/upgrade-at-once-strands-call.md) | fixed |
| [In a rolling upgrade, an old leader could not follow a newer proxy's job](proxy/upgrade-leaves-jobs-unfollowed.md) | fixed |
| [Midway through the upgrade, jobs held revokes and the remedy was refused](proxy/upgrade-strands-allowed-job.md) | fixed |
| [A node voided an attempt at another upstream than it had gone to](proxy/upgraded-follower-voids-at-other-upstream.md) | fixed |
| [A slow upload was admitted by the old settings](proxy/upload-outlasts-service-set.md) | fixed |
| [A varying prefix made an allowed tenant's header count for nothing](proxy/varying-prefix-swallows-tenant-header.md) | fixed |
| [Withdrawing a declaration stranded the calls that were under way](proxy/withdrawn-declaration-strands-reads.md) | fixed |
| [A header that 0.4.0 made varying changed keys when it counted again](proxy/withdrawn-varying-header-pays-twice.md) | fixed |
| [A withheld stream stayed open and dropped its events](proxy/withheld-stream-stays-open-and-silent.md) | fixed |

## replication

| bug | status |
|---|---|
| [A node with a full disk cannot be replaced, and its groups go on refusing effects](replication/full-disk-cannot-be-replaced.md) | open |
| [With one node gone and a second disk lost, no command brings the group back](replication/lost-node-and-lost-disk-have-no-way-out.md) | open |
| [One member that is low on disk stops its groups' effects](replication/one-low-disk-stops-effects.md) | open |
| [A node with a slow disk cannot be replaced while repair is off](replication/slow-disk-cannot-be-replaced.md) | open |
| [A handover ends calls as unknown while every disk is slow](replication/slow-disks-spoil-handover.md) | open |
| [A member on a backup overwrote the newest disks, or spliced its history onto theirs](replication/backup-overwrites-newest-disks.md) | fixed in part |
| [A write that waited for a processor passed for a slow disk](replication/busy-writer-passes-for-slow-disk.md) | fixed in part |
| [Snapshots filled a disk that was over half full, at every start](replication/catch-up-fills-disk.md) | fixed in part |
| [A cleanly restarted member waits for a move's target](replication/clean-stop-during-move-waits.md) | fixed in part |
| [Logs that had lost their end passed for whole](replication/emptied-logs-forget.md) | fixed in part |
| [A failed checkpoint write hung the node, and SIGTERM no longer worked](replication/failed-checkpoint-hangs.md) | fixed in part |
| [On a far link, a snapshot's chunks shrank to their least](replication/far-link-snapshots-crawl.md) | fixed in part |
| [A witness that was vouched past kept a farewell, and let an old disk join](replication/farewell-outlives-a-vouch.md) | fixed in part |
| [During the upgrade, another cluster's disk of 0.4.0 still joined](replication/foreign-disk-joins-in-the-upgrade.md) | fixed in part |
| [Another cluster's log with one entry more led, if the whole group restarted in the upgrade](replication/foreign-disk-leads-after-restart.md) | fixed in part |
| [A clean stop ends calls at other nodes as unknown](replication/handover-loses-answers.md) | fixed in part |
| [A node that returns to its address after an offline move does not rejoin](replication/node-that-moves-back-is-not-dialled.md) | fixed in part |
| [A node that crashes while another is down waits for it](replication/second-crash-waits-for-a-person.md) | fixed in part |
| [Two logs that had lost their ends followed a member that lagged](replication/short-logs-follow-lagging-member.md) | fixed in part |
| [A node behind a slow link never caught up](replication/slow-link-snapshots.md) | fixed in part |
| [A node needs more memory to start than to serve](replication/start-exceeds-memory-limit.md) | fixed in part |
| [A bad sector in the log keeps a node from starting](replication/unreadable-log-stops-start.md) | fixed in part |
| [After a loss of power, an old `last-batch` hid the loss of two logs' ends](replication/last-batch-hides-lost-ends.md) | assumed |
| [After an accepted loss, a forgotten root could not be revoked](replication/accepted-loss-leaves-root-unrevocable.md) | fixed |
| [After an accepted loss, two carriers had one id](replication/accepted-loss-reuses-carrier-id.md) | fixed |
| [After an accepted loss, new revokes never reached the sinks](replication/accepted-loss-skips-cuts.md) | fixed |
| [After an accepted loss, a partition refused all effects for good](replication/accepted-loss-stops-partition.md) | fixed |
| [A leader could panic when a sweep ended during its look at the store](replication/audit-after-a-sweep-panics.md) | fixed |
| [A backup that lacked one service could replace no dead node](replication/backup-cannot-replace-dead-node.md) | fixed |
| [Backups from before the upgrade were noticed, and served all the same](replication/backup-from-before-upgrade-forgets-revoke.md) | fixed |
| [One bad bit in a last batch made a node copy everything](replication/bad-last-batch-stops-effects.md) | fixed |
| [Two faults of a blob file ended the node with a panic](replication/blob-files-panic.md) | fixed |
| [After a node had caught up under a memory limit, the cluster refused all effects](replication/catch-up-holds-memory.md) | fixed |
| [A replica never catches up if too much log passes during each snapshot](replication/catch-up-never-ends.md) | fixed |
| [One upgraded node, and then a clean stop and start of all, needs a vouch](replication/clean-stop-after-canary-wants-vouch.md) | fixed |
| [The control state could outgrow an entry](replication/control-state-outgrows-an-entry.md) | fixed |
| [A corrupt block in a blob file made a node panic at every start](replication/corrupt-blob-rewrite-panics.md) | fixed |
| [Status did not name a damaged disk, and the log named a sound one](replication/damaged-disk-not-in-status.md) | fixed |
| [A deposed leader covered an unread segment](replication/deposed-leader-covers-unread-segment.md) | fixed |
| [A group waited for a vouch in the upgrade, and status did not say so](replication/doubted-disk-not-in-status.md) | fixed |
| [After two authority nodes had moved, one empty disk kept the cluster down](replication/empty-disk-after-moves-stops-authority.md) | fixed |
| [A node with an empty disk could not notice an edited upstream](replication/empty-disk-misses-edited-upstream.md) | fixed |
| [One failed sync of a store's manifest could destroy every copy of the store](replication/failed-manifest-sync-spoils-store.md) | fixed |
| [An empty disk made the other members wait for a replaced node](replication/first-map-names-lost-node.md) | fixed |
| [A foreign disk of release 0.4.0 still joined an upgraded cluster](replication/foreign-disk-joins-upgraded.md) | fixed |
| [A node on another cluster's data directory joined, led, and lost confirmed effects](replication/foreign-disk-joins.md) | fixed |
| [Another cluster's disk led if all the members were upgraded at once](replication/foreign-disk-leads-when-all-are-upgraded.md) | fixed |
| [Another cluster's log of equal length joined during the upgrade](replication/foreign-disk-of-equal-length.md) | fixed |
| [Another cluster's disk leads if its commands are in other terms](replication/foreign-disk-of-other-terms-leads.md) | fixed |
| [Another cluster's disk still passed by term and index alone](replication/foreign-disk-passes-by-position.md) | fixed |
| [A killed process did not rejoin if it had once been a deposed leader](replication/former-leader-does-not-rejoin.md) | fixed |
| [A small memory limit left no room for one large request](replication/large-payload-under-memory-limit.md) | fixed |
| [Members that could not serve were made leaders, or stayed leaders](replication/leaders-that-cannot-serve.md) | fixed |
| [A restart did not wait for a voter that was being moved away](replication/leaving-voter-is-not-awaited.md) | fixed |
| [A node stayed low on memory after the memory was free](replication/low-memory-outlasts-its-cause.md) | fixed |
| [A move by hand was forgotten](replication/move-by-hand-is-forgotten.md) | fixed |
| [An old disk spoke for a log that had lost its end](replication/old-disk-covers-short-log.md) | fixed |
| [A member that stayed on its backup overwrote the newest disks](replication/old-leader-overwrites-newest-disks.md) | fixed |
| [One broken link stopped live roots](replication/one-broken-link.md) | fixed |
| [At cluster version 6, one moved directory stopped a group that had two originals](replication/one-moved-disk-stops-group-in-upgrade.md) | fixed |
| [One root's open permits stopped all other roots on a small disk](replication/one-root-hoards-the-reserve.md) | fixed |
| [Two members elect no leader if one of them has a slow disk](replication/one-slow-disk-stops-election.md) | fixed |
| [A node of the authority panicked on a sink's disk](replication/other-nodes-disk-panics.md) | fixed |
| [After a swap of volumes was undone, the authority refused its own disk](replication/own-disk-refused-after-swap.md) | fixed |
| [One read error at a start discarded a sound disk](replication/passing-read-error-drops-disk.md) | fixed |
| [A longer time for repair kept a dead standby](replication/patient-repair-keeps-dead-standby.md) | fixed |
| [A replica said that it was ready between two snapshots](replication/ready-between-two-snapshots.md) | fixed |
| [`node remove` took a node that still voted](replication/remove-takes-leaving-voter.md) | fixed |
| [A member that repair had replaced supplied its old log](replication/replaced-member-serves-old-log.md) | fixed |
| [A replaced node returns to empty disks, and the group forgets](replication/replaced-node-returns-to-empty-disks.md) | fixed |
| [A second clean stop of a node with a bad sector keeps its group down](replication/restart-with-bad-sector-stops-group.md) | fixed |
| [Files that were put back on every node forgot a revoke](replication/restored-files-forget-revoke.md) | fixed |
| [The results of open permits filled a disk that was at its reserve](replication/results-overrun-the-reserve.md) | fixed |
| [The scrubber listed a store's files while Pebble took the list apart](replication/scrub-races-a-flush.md) | fixed |
| [A shard forgot a revoke after a loss of power during a move](replication/shard-forgets-revoke-during-move.md) | fixed |
| [A new node's share still makes it low on disk](replication/share-brings-reserve-to-small-disk.md) | fixed |
| [A new node got more than its disk could hold](replication/share-fills-small-disk.md) | fixed |
| [Any node could read the whole audit log](replication/sink-reads-the-audit-log.md) | fixed |
| [On slow disks, a clean stop still ended calls as unknown](replication/slow-commit-outlasts-handover.md) | fixed |
| [Repair passes over a spare on whose disk the replica fits](replication/small-spare-is-never-used.md) | fixed |
| [A sink with no replica refused its own disk after a swap was undone](replication/spare-refuses-own-disk-after-swap.md) | fixed |
| [An old disk joined on a stale keepsake](replication/stale-keepsake-lets-old-disk-join.md) | fixed |
| [`status` advised a `node remove` that was refused](replication/status-advises-refused-removal.md) | fixed |
| [Swapped nodes passed for a repeat if the first had once been a member](replication/swapped-move-from-former-member.md) | fixed |
| [The scrubber stopped a group whose three stores had decayed](replication/three-decays-stop-group.md) | fixed |
| [A bad sector on one member and an empty disk on another stop the group](replication/unread-segment-and-empty-disk-wait.md) | fixed |
| [A node deleted a segment that it could not read, before it had the entries again](replication/unread-segment-deleted-before-catching-up.md) | fixed |
| [An old disk lowered the floor of an unread segment](replication/unread-segment-floor-falls.md) | fixed |
| [A passing error of a store lost the last confirmed effect](replication/unread-store-loses-last-entry.md) | fixed |
| [An upgraded node without room for a snapshot waits for a person](replication/upgrade-needs-room-for-snapshot.md) | fixed |
| [A group stays leaderless after its last member was upgraded](replication/upgraded-group-still-wants-vouch.md) | fixed |
| [A node that waits for a sound copy looks for no other decay](replication/waiting-scrubber-reads-no-other-store.md) | fixed |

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
| [Where only some of an API's 401s have a length, a renewal can leave other roots' permits open](secrets/mixed-401s-strand-later-calls.md) | open |
| [While a node is paused, a 401 with no proved end holds all roots' calls for over three seconds](secrets/paused-peer-lengthens-wait-after-401.md) | open |
| [A stalled proxy with a fixed key shows the cluster's first OAuth token](secrets/stalled-proxy-shows-first-oauth-token.md) | open |
| [Reasons that an earlier release stored still showed their secrets](secrets/old-reasons-show-secrets.md) | fixed in part |
| [A resolver's question and a gateway's handshake skipped the record of secrets](secrets/resolver-and-handshake-skip-the-record.md) | fixed in part |
| [A shared edge saw an isolated service's tokens, and can settle some such services' permits](secrets/shared-edge-reaches-isolated-service.md) | fixed in part |
| [With two services before one API, an agent read the other's OAuth token](secrets/sibling-service-shows-oauth-token.md) | fixed in part |
| [A former secret showed if it was unmarked, short or one of many](secrets/unrecorded-secret-shows.md) | fixed in part |
| [A URL in a body can lead a client to send its token elsewhere](secrets/body-url-leads-token-away.md) | assumed |
| [A key that was rotated under an earlier release is not masked after the upgrade](secrets/upgrade-forgets-former-secret.md) | assumed |
| [A node that was added showed former secrets and other nodes' tokens](secrets/added-node-shows-former-secret.md) | fixed |
| [A key in the note of `permit confirm-ended --all-lost` reaches the archive](secrets/all-lost-note-puts-key-in-archive.md) | fixed |
| [A key that is the user of Basic authentication was shown](secrets/basic-user-key-not-masked.md) | fixed |
| [An operator's key sends another service's credential to a host that its file does not name](secrets/borrowed-file-goes-home-with-service.md) | fixed |
| [A Host line in the credential file was never sent](secrets/credential-host-not-sent.md) | fixed |
| [An answer in an EBCDIC charset showed the credential](secrets/ebcdic-answer-shows-credential.md) | fixed |
| [After `service end-secrets`, an agent can read another service's valid OAuth token](secrets/end-secrets-uncovers-siblings-token.md) | fixed |
| [After the upgrade, a placeholder that was replaced long ago withheld answers](secrets/former-placeholder-withholds-answers.md) | fixed |
| [A restart unmasked the former secrets](secrets/former-secret-after-restart.md) | fixed |
| [A former upstream's OAuth token was not masked](secrets/former-upstreams-token-shows.md) | fixed |
| [Tokens for a former upstream pushed out the recorded ones, and every proxy refused](secrets/former-upstreams-tokens-stop-service.md) | fixed |
| [A key in the upstream's path was shown once it had been rotated](secrets/former-url-key-not-masked.md) | fixed |
| [Going back to an upstream lost its credential file and its jobs](secrets/going-back-loses-credential-file.md) | fixed |
| [The proxy overwrote data that looked like an OAuth token](secrets/guessed-mask-corrupts-record.md) | fixed |
| [A key that is a plain digest is refused as a secret, for good](secrets/hashed-key-is-taken-for-secret.md) | fixed |
| [After a HEAD has met the 401, a 401 with no proved end leaves other roots' permits open](secrets/heads-401-strands-later-calls.md) | fixed |
| [Another service's OAuth token shows if the API escapes it as JavaScript does](secrets/hex-escaped-siblings-token-shows.md) | fixed |
| [The key of one service's edge was given another service's secrets](secrets/isolated-edge-key-gets-other-secrets.md) | fixed |
| [The query of a job's URL reached the export and the archive](secrets/job-query-in-export.md) | fixed |
| [A JWT that is data was overwritten where a read ended](secrets/jwt-data-masked-at-a-read.md) | fixed |
| [A key in a header named like an account was shown](secrets/key-taken-for-public.md) | fixed |
| [An agent provoked 401s until valid OAuth tokens were no longer masked](secrets/many-tokens-unmask-one.md) | fixed |
| [Marking a header as secret stranded every open job](secrets/marking-a-secret-strands-jobs.md) | fixed |
| [Data that was no secret was overwritten](secrets/masking-overwrites-data.md) | fixed |
| [A job was polled with an expired token once the OAuth scope or client had changed](secrets/new-oauth-client-strands-job.md) | fixed |
| [A key in a person's note reached auditors](secrets/note-shows-key-and-token.md) | fixed |
| [With two OAuth proxies, no sink that was upgraded first became ready](secrets/oauth-upgrade-has-no-ready-first-node.md) | fixed |
| [In observe mode an agent could read the proxy's credential](secrets/observe-shows-credential.md) | fixed |
| [An edge of release 0.6.0 refused every agent once the nodes were upgraded](secrets/old-edge-refuses-after-version-rises.md) | fixed |
| [The first upgraded MCP gateway stopped those of release 0.6.0](secrets/old-gateway-refuses-beside-new-one.md) | fixed |
| [One agent's 401 holds every root's calls for over a second, where several services use OAuth](secrets/one-agents-401-holds-other-roots.md) | fixed |
| [One 401 with no proved end makes every later 401 hold all roots' calls for over a second](secrets/one-unended-401-slows-later-renewals.md) | fixed |
| [A stream that was opened in observe mode showed the service's first secret](secrets/open-stream-shows-first-secret.md) | fixed |
| [An operator's key sent the upstream's credential to another host](secrets/operator-takes-credential.md) | fixed |
| [An operator's key sent one service's credential to another service's host](secrets/operator-takes-other-services-credential.md) | fixed |
| [In observe mode, a service without a secret loses its answers while most sinks are away](secrets/outage-withholds-unfenced-answers.md) | fixed |
| [A key in the upstream's path was shown to agents](secrets/path-key-not-masked.md) | fixed |
| [The private part of a reference got into the ledger](secrets/private-reference-in-row.md) | fixed |
| [An agent could push a valid OAuth token out of the mask](secrets/provoked-401s-unmask-a-token.md) | fixed |
| [A proxy did not mask secrets that its peers knew](secrets/proxy-misses-peers-secrets.md) | fixed |
| [`public = TEXT` did not free a former short password](secrets/public-line-does-not-free-basic-password.md) | fixed |
| [An identity's token in a reason was stored whole](secrets/reason-shows-identity-token.md) | fixed |
| [A 307's location was written to the archive](secrets/redirect-query-in-archive.md) | fixed |
| [A removed service that used OAuth has another service's answers withheld for good](secrets/removed-oauth-service-withholds-answers.md) | fixed |
| [While a proxy replaces an expired OAuth token, agents can read another service's token](secrets/renewal-uncovers-siblings-token.md) | fixed |
| [The resolver did not get the user of the upstream's URL](secrets/resolver-lacks-url-credential.md) | fixed |
| [A node could not start without a credential file that was replaced](secrets/restart-needs-replaced-credential-file.md) | fixed |
| [A secret that was changed to another tenant's ended permits](secrets/rotated-secret-asks-wrong-tenant.md) | fixed |
| [After a 401, a service that shares an OAuth client goes on sending the rejected token](secrets/shared-client-sends-rejected-token-again.md) | fixed |
| [Large answers cost thirty times the processor time where two services share an OAuth client](secrets/shared-client-slows-large-answers.md) | fixed |
| [An agent reads an exact copy of the token of a service that shares its OAuth client](secrets/shared-clients-longer-token-shows.md) | fixed |
| [A tool's result that quotes another service's OAuth token leaves its call open, and holds the revoke](secrets/siblings-token-leaves-tool-call-open.md) | fixed |
| [Another service's OAuth token, which release 0.6.0 masked, showed](secrets/siblings-token-shows-after-upgrade.md) | fixed |
| [With a token endpoint that takes over 250 ms, a 401 is not sent again with the new token](secrets/slow-login-fails-writes-despite-new-token.md) | fixed |
| [With a token endpoint that takes over 250 ms, a 401 with no proved end still leaves other roots' permits open](secrets/slow-login-sends-dead-token.md) | fixed |
| [An upload that outlasted an OAuth token got 401 on every try](secrets/slow-upload-gets-expired-token.md) | fixed |
| [An edge that had stalled showed a new secret](secrets/stalled-edge-shows-new-secret.md) | fixed |
| [A request's own token reached the API in its body](secrets/token-in-body-reaches-api.md) | fixed |
| [A token in an idempotency key reached the ledger, auditors and the API](secrets/token-in-key-reaches-ledger.md) | fixed |
| [Auditors could read the secret in a trust's keys URL](secrets/trusts-keys-url-shows-secret.md) | fixed |
| [While a new OAuth token waits, a 401 with no proved end leaves other roots' permits open](secrets/unended-401-strands-later-calls.md) | fixed |
| [The resolver was asked as another tenant](secrets/unmarked-key-asks-wrong-tenant.md) | fixed |
| [The upgrade stopped one of two services that shared an OAuth client](secrets/upgrade-stops-service-with-shared-client.md) | fixed |
| [An answer in UTF-16 showed the credential](secrets/utf16-answer-shows-credential.md) | fixed |
| [A secret in XML's wrapped base64 leaked if the answer was split there](secrets/xml-wrapped-secret-split.md) | fixed |

## temporal

| bug | status |
|---|---|
| [A child that started without a carrier fails although it was rebound](temporal/child-of-full-root-is-lost-despite-rebind.md) | open |
| [An activity that a worker of 0.5.0 began does not move with its workflow](temporal/old-workers-activity-stays-behind.md) | open |
| [A revoked parent's timeout ends its rebound child](temporal/parents-timeout-ends-rebound-child.md) | open |
| [A child's start waited up to 512 s after a resume](temporal/temporal-child-waits-after-resume.md) | fixed in part |
| [An activity waits for a service that it never calls](temporal/activity-waits-for-unrelated-service.md) | fixed |
| [A TypeScript activity that blocks its event loop runs again for ever, whatever its retry policy](temporal/blocking-activity-ignores-its-attempts.md) | fixed |
| [A revoked workflow's cleanup cancelled its rebound child by id](temporal/cleanup-cancels-rebound-child.md) | fixed |
| [A cron workflow or one with a retry policy drops an accepted request to cancel, and acts after the resume](temporal/closing-cron-run-loses-cancel.md) | fixed |
| [A workflow drops an accepted request to cancel, and acts after the resume, if a suspension has held back its detached child](temporal/closing-run-loses-cancel.md) | fixed |
| [An update that finishes while its run closes reports success and loses its change](temporal/closing-run-loses-running-update.md) | fixed |
| [A workflow loses a signal as it continues as new, if a suspension has held back its detached child](temporal/detached-childs-start-loses-signal.md) | fixed |
| [Mended code cannot replay a revoked Go parent that has panicked](temporal/mended-panic-cannot-replay.md) | fixed |
| [A waiting workflow could not be replayed after an old worker's task](temporal/old-worker-breaks-waiting-workflows-replay.md) | fixed |
| [A workflow that completes during an outage of the authority never starts its detached child](temporal/outage-loses-detached-child.md) | fixed |
| [A panic under FailWorkflow ended a rebound child](temporal/panic-ends-rebound-child.md) | fixed |
| [A rebound TypeScript activity was retried without end](temporal/rebound-activity-is-retried-for-ever.md) | fixed |
| [A worker whose key was refused let a revoked workflow end its rebound child](temporal/refused-key-ends-rebound-child.md) | fixed |
| [A signal handler's failure ended a rebound child](temporal/signal-handler-ends-rebound-child.md) | fixed |
| [A service's suspension filled a workflow's root with probes](temporal/suspended-service-fills-workflows-root.md) | fixed |
| [A service's suspension filled a waiting workflow's history](temporal/suspended-service-terminates-wide-workflow.md) | fixed |
| [A workflow that completed under a suspension never started its detached child](temporal/suspension-loses-detached-child.md) | fixed |
| [A suspension that voided an effect spent the activity's attempt](temporal/suspension-spends-activitys-attempt.md) | fixed |
| [A short suspension had Temporal terminate a workflow with large arguments](temporal/suspension-terminates-workflow-with-large-arguments.md) | fixed |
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
| [temporalguard did not build after `go get`](temporal/temporalguard-from-go-get-does-not-build.md) | fixed |
| [A TypeScript activity with an output type never went on after a resume](temporal/typed-activity-never-resumes.md) | fixed |
| [A Go activity whose effect was not sent runs again for ever, whatever its retry policy](temporal/unsent-effect-ignores-activitys-attempts.md) | fixed |

## tests

| bug | status |
|---|---|
| [Some fixes of 0.7.0 left weaker tests](tests/fixes-left-weaker-tests.md) | fixed in part |
| [Nineteen packages started at once, and a lone call got `OVERLOADED`](tests/integration-packages-start-at-once.md) | fixed in part |
| [The race stage did not check real nodes and edges](tests/race-stage-skips-the-nodes.md) | fixed in part |
| [Two tests were eased after a failure](tests/tests-that-were-eased.md) | fixed in part |
| [The simulator's audit insisted on an effect from a carrier that was sealed meanwhile](tests/audit-insists-on-sealed-carrier.md) | fixed |
| [The test of a node that is behind failed on a crowded machine](tests/backlog-test-fails-when-a-probe-is-late.md) | fixed |
| [The tests of an edge's backlog raced with the client's watcher](tests/backlog-tests-raced-with-the-watcher.md) | fixed |
| [Three fixed cases failed on a starved machine](tests/cases-on-a-starved-machine.md) | fixed |
| [The independent check called a restore's abandoned permits violations](tests/checker-blames-abandoned-rows.md) | fixed |
| [The independent check excused too much of a partial stop](tests/checker-excused-partial-stops.md) | fixed |
| [The drill reported its own lateness as a broken promise](tests/drill-blames-late-retries.md) | fixed |
| [The front's tests on real processes took a stall for a failure](tests/fronts-scenarios-took-a-stall-for-a-failure.md) | fixed |
| [The hostile table failed on a crowded machine](tests/hostile-table-on-a-crowded-machine.md) | fixed |
| [A stall of a few seconds could fail four integration tests](tests/integration-tests-that-a-stall-failed.md) | fixed |
| [The gateway's tests ran out of time under the race detector](tests/large-tool-list-starves-gateway-tests.md) | fixed |
| [Building the mutants took CI past its time](tests/mutants-builds-starve-other-stages.md) | fixed |
| [The index called entries fixed whose own text left something open](tests/open-remainders-are-called-fixed.md) | fixed |
| [Two tests of a refusal failed on a crowded machine](tests/refusals-in-tests-turn-unknown.md) | fixed |
| [Four tests tried again whether or not the machine had stalled](tests/second-tries-needed-no-stall.md) | fixed |
| [The simulator did not tell a replica that its node has an archive](tests/simulator-hides-archive-from-replica.md) | fixed |
| [A test of a stream's bound hung on a slow machine](tests/stream-test-hung-on-a-slow-machine.md) | fixed |
| [Two tests failed on a machine with a third of its cores](tests/tests-that-went-by-the-clock.md) | fixed |
| [The upgrade test asked a new leader only once whether a permit may proceed](tests/upgrade-test-asks-new-leader-once.md) | fixed |
