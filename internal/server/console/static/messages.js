// The parts of the API's JSON, and of a certificate, that the console reads. 64-bit numbers arrive as strings.

/**
 * @typedef {{root: string, epoch: number}} RootEpoch
 * @typedef {RootEpoch & {services: string[], carrier: string, name: string, state: string, effects: number,
 *   refusals: number, reasons: Record<string, number>, effectRates: number[], refusalRates: number[]}} Traffic
 * @typedef {{services: Traffic[], roots: Traffic[], carriers: Traffic[], unreachable: string[]}} Top
 * @typedef {"live" | "cut" | "fenced" | "drained" | "acknowledged" | "forced"} State
 * @typedef {{step: string, service: string, group: string, carrier: string, attemptId: string,
 *   operation: string, holderState: string, wouldEnd: string}} Wait
 * @typedef {{carrier: string, name: string, bucket: string, why: string, reboundTo: string,
 *   reboundToEpoch: number}} Survivor
 * @typedef {RootEpoch & {state: State, waitingOn: Wait[], carriers: number, services: string[],
 *   revokedBy: string, reason: string, revokedAt: string, rebound: number, indeterminate: number,
 *   survivors: Survivor[], shared: number, fencedServices: string[], openPermits: number,
 *   unconfirmed: boolean, observed: string[], incomplete: boolean, suspension?: Suspension | null,
 *   drained: boolean, stop?: (RootEpoch & {carrier: string, name: string, part: boolean}) | null}} Revocation
 * @typedef {{number: number, suspendedBy: string, reason: string, suspendedAt: string, state: string,
 *   others: Suspension[]}} Suspension
 * @typedef {{service: string, suspendedBy: string, reason: string, suspendedAt: string, state: string,
 *   openPermits: number, observed: string[], number: string}} ServiceSuspension
 * @typedef {{services?: string[], all?: boolean, requestId: string, waitMs?: number}} ServicesRequest
 * @typedef {{clusterId: string, version: string, services: {name: string, removed: boolean}[],
 *   suspended?: {all: boolean, services: string[]} | null}} ClusterMap
 * @typedef {RootEpoch & {state: string, suspending: boolean}} Holder
 * @typedef {{id: string, name: string, listedBy: RootEpoch[], holders: Holder[], keeper?: Holder | null,
 *   abandoned: boolean}} SharedCarrier
 * @typedef {{revocations: Revocation[], shared: SharedCarrier[], partial: boolean, findings: string[],
 *   spawnedUnder: RootEpoch[], next: {purpose: string, commands: string[]}[]}} StopReport
 * @typedef {{labels: Record<string, string>, blockedBy: string, reason: string, blockedAt: string,
 *   revision: string}} Block
 * @typedef {RootEpoch & {services: string[], labels: Record<string, string>, issuer: string, createdAt: string,
 *   revocation: Revocation, expiresAt: string, incidentId: string, sealedCarriers: number}} Root
 * @typedef {{contains: string, issuer: string, labels: Record<string, string>, states: string[]}} RootFilter
 * @typedef {RootEpoch & {attemptId: string, service: string, carrier: string, key: string, operation: string,
 *   ageMs: string, fenced: boolean, overdue: boolean}} Permit
 */

/**
 * @typedef {{node: string, role: string, ready: boolean}} Replica
 * @typedef {{node: {name: string, url: string, zone: string},
 *   status?: {authority: boolean, services: string[], keysCurrent: boolean, lowOnDisk: boolean} | null}} NodeHealth
 * @typedef {{name: string, kind: string, members: string[], leader: string, moving: boolean, replicas: Replica[],
 *   measured: boolean, viewCurrent: boolean, viewAgeMs: string, openPermits: string, overduePermits: string,
 *   oldestPermitMs: string, liveRoots: string, pendingRevokes: string, oldestPendingMs: string}} GroupHealth
 * @typedef {{name: string, busyPercent: number, busiest: string, waitMicros: number, syncMicros: number}} Load
 * @typedef {{clusterId: string, problems: string[], nodes: NodeHealth[], groups: GroupHealth[],
 *   load: string, slow: string[], loads: Load[]}} Health
 */

/**
 * A carrier has a bucket, and the fields after it, only in a certificate. The console itself sets stopState.
 * @typedef {"accepted-before-cut" | "rejected" | "rebound" | "indeterminate"} Bucket
 * @typedef {{id: string, name: string, parent: string, kind: string, shared?: boolean, amended?: boolean,
 *   stop?: string, finished?: boolean, ended?: string, stopState?: State,
 *   bucket?: Bucket, why?: string, accepted?: number, reboundTo?: string, reboundToEpoch?: number}} Carrier
 * @typedef {RootEpoch & {final: boolean,
 *   verdict: "quiescent" | "part" | "not-fully-fenced" | "pending" | "indeterminate",
 *   carriers: Carrier[], observed?: string[],
 *   incomplete?: object, stop?: object,
 *   counts: {effects: number, sealed?: number},
 *   grounds?: Ground[], revision?: number, amendments?: Amendment[]}} Predicate
 * @typedef {{service: string, carrier: string, outcome: string, amendedBy: string, note: string,
 *   amendedAt: string}} Amendment
 * @typedef {{service: string, outcome: string, count: number, declaration?: string, carrier?: string,
 *   settledBy?: string, note?: string}} Ground
 */

/**
 * @typedef {{carrier: string, service: string, operation: string, key: string, status: string, time: string}} Effect
 * @typedef {{id: string, name: string, committed: string, refused: string, read: string, notProcessed: string,
 *   unknown: string, abandoned: string, openPermits: number, latest: Effect[]}} CarrierActivity
 * @typedef {{carriers: CarrierActivity[], open: Effect[], latest: Effect[], unreachable: string[],
 *   shared: number, hiddenRoots?: number}} Activity The console sets hiddenRoots when it joins several roots' answers.
 * @typedef {{id: string, revokedBy: string, reason: string, beganAt: string, lastAt: string, roots: number,
 *   partial: boolean}} Incident
 */

/**
 * Each call's request and reply.
 * @typedef {{
 *   "Authority/ListRoots": [RootFilter & {ignoreCase: true, pageSize: number, pageToken: string},
 *     {roots: Root[], nextPageToken: string, undecided: number, notRevocable: number}],
 *   "Authority/GetStopReport": [{roots: RootEpoch[], carrier?: string}, StopReport],
 *   "Authority/ParseLabels": [{text: string}, {labels: Record<string, string>}],
 *   "Authority/SuspendServices": [ServicesRequest & {reason: string}, {}],
 *   "Authority/ResumeServices": [ServicesRequest & {suspendedBy: string, suspension: string}, {}],
 *   "Authority/ListServiceSuspensions": [{}, {suspensions: ServiceSuspension[]}],
 *   "Cluster/GetMap": [{knownVersion?: string}, {map: ClusterMap}],
 *   "Authority/ListBlocks": [{labels?: Record<string, string>}, {blocks: Block[]}],
 *   "Authority/Unblock": [{labels: Record<string, string>, revision: string, requestId: string}, {}],
 *   "Authority/GetRoot": [RootEpoch, Root],
 *   "Authority/ListCarriers": [RootEpoch, {carriers: Carrier[], sealedThrough: number}],
 *   "Authority/DescribeCertificate": [RootEpoch, {predicate: string}],
 *   "Authority/GetCertificate": [RootEpoch, {envelope: string}],
 *   "Authority/Revoke": [{roots: RootEpoch[], dryRun: true, explainWaits: boolean} |
 *     {roots: RootEpoch[], reason: string, waitMs: number} |
 *     {labels: Record<string, string>, block: boolean, requestId: string, reason: string, waitMs: number},
 *     {revocations: Revocation[]}],
 *   "Authority/RevokeCarrier": [{carrier: string, dryRun: true} |
 *     {carrier: string, reason: string, waitMs: number, onlyUnder?: RootEpoch[]},
 *     {revocations: Revocation[]}],
 *   "Authority/Suspend": [{roots: RootEpoch[], reason: string, requestId: string, waitMs: number}, {}],
 *   "Authority/Resume": [{roots: RootEpoch[], suspension: number}, {}],
 *   "Authority/ListPermits": [{dueOnly: boolean}, {permits: Permit[], unreachable: string[], nextPageToken: string}],
 *   "Authority/GetActivity": [RootEpoch & {carrier: string}, Activity],
 *   "Authority/GetTop": [{service: string, by: string}, Top],
 *   "Authority/ListIncidents": [{contains: string, pageToken: string},
 *     {incidents: Incident[], more: boolean, nextPageToken: string}],
 *   "Authority/GetIncident": [{id: string}, {incident: Incident, revocations: Revocation[],
 *     endedFirst?: Revocation[]}],
 *   "Authority/GetBundle": [{roots: RootEpoch[], incident: string}, {bundle: string}],
 *   "Cluster/ListSignIns": [{}, {signIns: import("./oidc.js").SignIn[]}],
 *   "Cluster/GetHealth": [{}, Health],
 *   "Cluster/GetNodeStatus": [{}, {caller: string, callerMayRevoke: boolean, callerSeesOnly: string[]}],
 * }} Calls
 */

export {};
