# Journal

One entry for each design decision: the problem, the options with their figures, and what went wrong.
[docs/](../docs/development/architecture.md) describes the product as it is now.

## The protocol

- [The fence is an entry in the sink's own log](fence-in-the-log.md)
- [Sink-side fencing against a central ledger](central-ledger.md)
- [REVOKED and replays are answered without a quorum](refusing-without-a-quorum.md)
- [A repeated rebind gets the first answer](repeated-rebind.md)
- ["Rebound" names a live root](rebound-to-a-live-root.md)
- [Each cut of a root gets its own answer to a release](an-answer-for-each-cut.md)
- [A revoked parent gets no live token](revoked-parents.md)
- [A root belongs to its issuer](roots-and-issuers.md)
- [Permits and the guard](permits-and-the-guard.md)
- [Outside results and declarations](outside-results.md)
- [A permit belongs to its upstream and its tenant](a-permits-upstream.md)
- [Calls with no effects, and one language of patterns](calls-with-no-effects.md)
- [Tokens carry one MAC for each service](tokens.md)
- [The certificate's format](certificate-format.md)
- [The certificate's second format](second-format.md)
- [A certificate packs its manifest](packed-certificates.md)
- [The revoke of a finished run is patient](finished-runs.md)
- [Live roots are indexed by label, in memory](live-roots-by-label.md)
- [What a named spawn costs, and why its MAC stays](cost-of-a-spawn.md)
- [One call gives the acknowledgement and the certificate](one-call-to-a-certificate.md)
- [The control group, and how a revoked API key stays revoked](control-group.md)
- [A revoke is one state machine](revoke-states.md)
- [Growing a service without moving anything](growing.md)
- [While the authority may be on old disks, it answers nothing that newer disks could belie](keys-on-old-disks.md)
- [The authority is split into parts that name what they need](parts-of-the-authority.md)
- [Permits have typed traits](permit-traits.md)
- [Steps move with their parent](steps-move-with-their-parent.md)
- [A step ends with its parent, and no sooner](a-step-ends-with-its-parent.md)
- [Rows that version 1 did not sign](unsigned-fields.md)
- [Whole bundles](whole-bundles.md)
- [Stopping and finishing one carrier](stopping-one-carrier.md)
- [A part of a stop never passes for the whole](parts-of-a-stop.md)
- [Sealing finished carriers](sealing-finished-carriers.md)
- [A retried job's sealed agent gets no new carrier](a-retry-meets-a-sealed-agent.md)

## Replication and storage

- [Serving only from version 7](serving-only-version-7.md)
- [Replication is actors behind one small interface](actors.md)
- [Every start is suspect](restart-rule.md)
- [A clean stop leaves a farewell with its peers](farewell.md)
- [A pass from the leader takes the place of a silent member's answer](a-pass-from-the-leader.md)
- [A killed process finds a keepsake in its machine's memory](keepsakes.md)
- [The cluster replaces a silent node by itself](repair-without-a-person.md)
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
- [Older data is adopted offline, and nobody guesses whose it is](adopt-older-data.md)
- [A root waits to leave by a clock that nobody can set](clock-of-the-archive.md)
- [A rollback of every disk cannot be seen from inside](every-disk-rolled-back.md)
- [The cluster keeps each key's fingerprint](key-fingerprints.md)
- [One rule for a damaged log](one-rule-for-a-damaged-log.md)
- [Recovery is one table of named states](recovery-states.md)
- [What a restore cannot have](restore-lacks-last-seconds.md)
- [A restore looks before it claims](restore-looks-first.md)
- [A leader whose process has ended is not waited for](quick-failover.md)
- [A leader with slow links hands over, and timeouts follow the round trips](slow-links.md)
- [Leaders leave a starved machine](a-starved-machine.md)
- [Leaving a silent host, and taking it back](leaving-and-returning.md)
- [Entries wait beside the snapshot that they follow](entries-beside-a-snapshot.md)
- [One setting orders the leaders' zones](leader-zones.md)
- [On Kubernetes, nodes bootstrap by ticket](kubernetes.md)
- [The scrubber](scrubber.md)
- [Parity beside blob files](parity-beside-blob-files.md)
- [An archived root has one index](archive-index.md)
- [A live root's old rows move to the archive](moving-live-rows.md)

## Speed

- [Where the main job's time went at version 7](where-the-time-went-at-version-7.md)
- [Where the time goes after the three tiers were rebuilt](where-the-time-goes-after-the-three-tiers.md)
- [Where the time goes with admission at the edges](where-the-time-goes-with-admission.md)
- [The product shows where its time goes](showing-the-time.md)
- [The figures of versions 4 to 7](figures-of-versions-4-to-7.md)
- [gRPC through net/http and Connect](grpc-through-connect.md)
- [One set of handlers, two protocols, and batches on the hot paths](api-transport.md)
- [The client, the front and the generator under load](hot-path.md)
- [Drawn fleets on shared sinks: partitions, silence and what still fails](drawn-fleets-on-shared-sinks.md)
- [Version 4's figures, against version 3](version-4-figures.md)
- [Runtime settings for nodes that share a machine](runtime-settings.md)
- [Where the storm's time goes](storm-latency.md)
- [A revoke in two commits](two-commits.md)
- [Two commits for nearly every revoke](two-commits-for-all.md)
- [A mass revoke, and a steady sweep](mass-revoke.md)
- [The cost of a mass revoke](the-cost-of-a-mass-revoke.md)
- [A mass revoke goes in lots](a-mass-revoke-in-lots.md)
- [Spawns in an overload](spawns.md)
- [The authority under load](authority-under-load.md)
- [Stalls and wake-ups](stalls-and-wake-ups.md)
- [What a log entry costs, and what could be taken off it](cost-of-an-entry.md)
- [External effects in batches, and the client's linger](external-effects-in-batches.md)
- [One road for an external effect](one-road.md)
- [Cheaper permits, with the same log](cheaper-permits.md)
- [Cold memory in a sink](cold-memory-in-a-sink.md)
- [The roofline of an effect, and which design gets near it](roofline.md)
- [Services share a sink, on fixed trios](shared-sinks.md)
- [Services share logs](services-share-logs.md)
- [One round for each node](one-round-for-each-node.md)
- [Where the authority's CPU goes](the-authoritys-cpu.md)
- [Rounds are rarer on a crowded machine](rounds-on-a-crowded-machine.md)
- [Page faults](page-faults.md)
- [The proxy's speed, and refusing excess in the client](proxy-speed-and-excess.md)
- [The scheduler, against its rivals](scheduler.md)
- [Six machines with default settings](six-machines.md)
- [Version 3 on separate machines](machines-version-3.md)
- [Version 4 on separate machines](machines-version-4.md)
- [The most effects a second, against PostgreSQL](throughput.md)
- [Rows stay in Pebble, and segment files lost](ledger-storage.md)
- [A ledger costs what it keeps in memory](ledger-memory.md)
- [Young rows: most checkpoints only copy](young-rows.md)
- [Young permits, and a direct road for the embedded guard](young-permits.md)
- [One request for each partition and round, and what is left at the sinks](one-request-for-each-round.md)
- [A start takes seconds, whatever the rate was](bounded-restart.md)
- [Exporting a long ledger](ledger-export.md)
- [On many machines](many-machines.md)
- [A partition's leader decides ahead of its log](deciding-ahead.md)
- [One queue and one deadline](one-queue.md)
- [A token's MACs are made together, in the lanes of a vector](macs-in-lanes.md)
- [Every spawn stays packed, and takes the one path](packed-spawns.md)
- [One leader for all shards is cheaper, and is not kept](one-leader-for-all-shards.md)
- [Frequent fences share the effects' rounds, and nodes share the machine](sharing-rounds.md)

## Services, agents and operators

- [The proxy sends once, and believes only a whole answer](reverse-proxy.md)
- [The proxy passes a request exactly, or refuses it](proxy-passes-exactly.md)
- [Fencing PostgreSQL transactions and River jobs](postgres-and-river.md)
- [Who may void an attempt, in PostgreSQL, River and the SDKs](who-may-void-an-attempt.md)
- [A River job is unique by its key, and UniqueOpts is refused](river-jobs-are-unique-by-key.md)
- [Carriers on Temporal](temporal.md)
- [A detached child gets its carrier in the task that starts it](a-detached-child-starts-in-its-task.md)
- [Adapters for agent frameworks and queues](framework-adapters.md)
- [What survives a retry in each framework](what-survives-a-retry.md)
- [Slots for subgraphs](slots-for-subgraphs.md)
- [The program names its writes](the-program-names-its-writes.md)
- [A saved subgraph goes on only under its owner](a-subgraph-keeps-its-owner.md)
- [The MCP gateway uses the SDK, and watches the wire beneath it](mcp-gateway.md)
- [The MCP gateway relays JSON-RPC itself](mcp-relay.md)
- [What the adapters still got wrong](what-the-adapters-still-got-wrong.md)
- [The proxy without guesses](the-proxy-without-guesses.md)
- [Edges serve the proxies, as holders that the control group lists](proxies-at-edges.md)
- [The cost of a proxied call, and its bound at an edge](cheap-proxied-calls.md)
- [A resolver that declares its findings finished need not wait for a dead proxy](finished-findings.md)
- [A running proxy's settings, long calls and jobs](settings-and-jobs.md)
- [Credentials that change, sign and expire](real-credentials.md)
- [A fence evicts the root](a-fence-evicts-the-root.md)
- [The MCP gateway closes on proof, and evicts a fenced root](mcp-proof-and-eviction.md)
- [A tool that ran, and the processes that it leaves](mcp-effects-and-helpers.md)
- [A workflow holds its own carrier](a-workflow-holds-its-own-carrier.md)
- [Scopes, sealed tokens and limited revokers](least-authority.md)
- [Caveats that became defaults, and those that are assumptions](caveats.md)
- [The Python and TypeScript clients](python-and-typescript-clients.md)
- [Python's calls are pooled, and awaited without threads](pooled-python-calls.md)
- [The Go client keeps one connection](one-connection.md)
- [A budget for retries in every client](retry-budget.md)
- [Python, TypeScript and MCP through an edge](sdks-through-an-edge.md)
- [Lists, running again, and the speed of evidence](incident-commands.md)
- [Reading a list of roots without guessing](lists-without-guesses.md)
- [Showing what a revoke has not stopped](survivors.md)
- [One report for every stop, and one parser for labels](one-report-and-one-parser.md)
- [Suspending a whole service](suspending-a-whole-service.md)
- [Suspending, expiring and blocking](suspending-expiring-and-blocking.md)
- [Nothing stands between `rootfence revoke` and the cut](cut-first.md)
- [Seeing a root at work, and finding a revoke again](activity-and-incidents.md)
- [Finding a runaway](finding-a-runaway.md)
- [The console revokes what it previewed](console-revokes-what-it-previewed.md)
- [Events out, and events in](webhooks-and-providers.md)
- [A checkpoint gets only bytes](checkpoints-get-bytes.md)
- [Installing from a git URL](installing.md)
- [Observe mode, without a certificate that lies](observe-mode.md)
- [Telling a restarted PostgreSQL from a copy](a-restart-or-a-copy.md)
- [Which answers prove that nothing happened](answers-that-prove-nothing.md)
- [pgguard leaves deferred triggers to COMMIT](deferred-triggers-run-at-commit.md)
- [The cluster keeps an event that it could not check](events-signed-anew.md)
- [SIGHUP](hangup.md)
- [A Resume that ends nothing](idle-resumes.md)
- [One spare covers a call until its permit ends](mcp-one-spare-for-each-call.md)
- [Whose task an MCP server is speaking of](mcp-task-ids.md)
- [A declared read is believed](declared-reads-are-believed.md)
- [A relay that the gateway does not know cannot be found](mcp-unknown-relay.md)
- [Tool servers and logs that misbehave in ordinary ways](mcp-untidy-servers.md)
- [Input that nearly means something](near-misses.md)
- [Console pages that stay open](open-pages.md)
- [The proxy follows a 307 itself, with a permit for each hop](proxy-follows-307.md)
- [Five small faults of the proxy](proxy-small-stalls.md)
- [riverguard makes River's client](river-client-wraps-every-worker.md)
- [A token arrives wherever an API's client puts its key](token-in-place-of-key.md)
- [The cluster records a fingerprint of each upstream secret](upstream-secret-fingerprints.md)
- [Most of a service's nodes witness each new secret](witnesses-of-secrets.md)
- [Proof that a holder has died](dead-holders.md)
- [Whoever may write to a Temporal namespace has its workflows' authority](who-may-write-to-a-temporal-namespace.md)
- [Two commits can leave a revoke's path, each under a rule](a-shorter-revoke.md)
- [Edges hold the callers' connections](edges.md)
- [JSON calls without net/http's server](hot-json.md)

## Checking it

- [The finished runs without a certificate had never been finished](finished-runs-without-a-certificate.md)
- [The simulator, and what it found](simulator.md)
- [How the drill judges a run](drill-checker.md)
- [Mending the drill](mending-the-drill.md)
- [A drill of what users run, from a punctual generator](a-punctual-generator.md)
- [One table for all adapters](one-table-for-all-adapters.md)
- [The independent check, and what it found](independent-check.md)
- [Checks that follow the promises](checks-that-follow-the-promises.md)
- [CI is one pool of jobs](ci-pool.md)
- [A drill of a real fleet](a-drill-of-a-real-fleet.md)
- [The real fleet through edges](the-real-fleet-through-edges.md)
- [The real fleet under faults and overload](the-real-fleet-under-faults.md)
- [Proxied calls at the door](one-door-for-proxies-and-leaders.md)
- [An overload whose retries come on time](overload-with-punctual-retries.md)
- [The real fleet on separate machines](the-real-fleet-on-separate-machines.md)
- [The steps of a revoke, and the settings that were tried on them](the-steps-of-a-revoke.md)
- [A commit waits for the disk once](one-wait-for-each-commit.md)
- [The runners write to peers themselves](runners-write-to-peers.md)
- [Why threads wait while cores idle](threads-wait-while-cores-idle.md)
- [Edges in overload, and what a call costs them](edges-in-overload.md)
- [Restarting edges fails no call](restarting-edges.md)
- [Can an edge's cost be halved without changing its design?](cold-connections.md)
- [An edge's loops have their own links, and run the proxy as a coroutine](edge-loops.md)
- [A proxied call stays flat, and still misses 1.5 times nginx](flat-proxied-calls.md)
- [Whose calls are refused after hang-ups](whose-calls-hang-ups-refuse.md), and a second reader's trials of the admission
- [A root that floods waits in a line of its own](a-floods-own-line.md)
- [Admission at an edge](admission.md)
- [A connection's memory is fetched before it is used](warming-a-connection.md)
- [A loop's beat grows with its links](beats-of-a-wide-cluster.md)
- [An edge beside nodes gets twice its share of threads](an-edges-threads.md)
- [The new path on separate machines](the-new-path-on-separate-machines.md)
- [The real fleet at full size, on one machine](the-real-fleet-at-full-size.md)
- [A record of calls through edges, held against the promises](a-record-through-edges.md)
- [The last record of version 7](the-last-record-of-version-7.md)
- [Frames, their server, and the door](frames-server.md)
- [Tokens in place of API keys](identities.md)
- [A revoke that hung because two copies of one cluster met](two-copies-of-one-cluster.md)

## Bugs

[The index of bugs](bugs/README.md) lists them by area, with the open ones first. Each entry says how the bug showed, its cause, the fix or why there is none, and its test.

## Fixing bugs

- [Fixes that broke working use](fixes-that-broke-working-use.md)
- [Leads that nobody has tried](untried-leads.md)
- [What the fixes of 0.7.0 cost](what-the-fixes-cost.md)
