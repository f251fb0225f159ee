// The calls of agents, issuers and revokers. A retry repeats the same request, so it cannot act twice.

import { randomUUID } from "node:crypto";
import type { SecureContextOptions } from "node:tls";
import { Cluster } from "./cluster.js";
import { credential } from "./credential.js";
import { kindOf, messageOf, RootfenceError, reasonOf, retry } from "./errors.js";
import type { ResumeServicesRequest, ServiceSuspension, SuspendServicesRequest } from "./fleet.js";
import { readServiceSuspensions } from "./fleet.js";
import { Guard } from "./guard.js";
import type { Block, NewRoot, ResumeRequest, SuspendRequest, Suspension } from "./lifecycle.js";
import {
  checkedLabels,
  checkedTtl,
  readAnyRevocations,
  readBlocks,
  readExpiry,
  readResumed,
  readSuspensions,
  selectionRequest,
} from "./lifecycle.js";
import { takeLock } from "./lock.js";
import { type Effect, type Json, payloadOf, type Receipt, readReceipt, unreadable } from "./messages.js";
import type { Activity, IncidentDetail, IncidentFilter, IncidentList } from "./oversight.js";
import { readActivity, readBundle, readIncidentDetail, readIncidents } from "./oversight.js";
import { orderedRenewal } from "./renewals.js";
import type { Certificate, Revocation, RevokeRequest, RootEpoch, RootGrant, RootState } from "./roots.js";
import {
  epochRequest,
  NotAcknowledged,
  PartlyRebound,
  type Rebound,
  readCertificate,
  readGrant,
  readRebound,
  readRevocation,
  readRevocations,
  readRootState,
} from "./roots.js";
import { authority, narrow, parseToken } from "./token.js";
import { readTop, type Top, type TopFilter } from "./top.js";

const maxPayload = 1 << 20;
const defaultRetryForMs = 30_000;
// A revoke waits in short steps, so that a silent node is left soon.
const revokeStepMs = 1000;

export interface ClientOptions {
  /** An API key. An agent needs none. */
  key?: string;
  /** A file with an API key or an identity's token. It is read again at most once a second, so it may be replaced. */
  keyFile?: string;
  /** For https nodes, such as `{ ca }`. The default trusts what Node.js trusts. */
  tls?: SecureContextOptions;
}

export interface CallOptions {
  /** No attempt starts after this long, so 0 makes just one. The default is 30,000. */
  retryForMs?: number;
}

export interface CarrierSpec {
  /** Unique under its parent. Spawning it again gives the same carrier. */
  name: string;
  services: readonly string[];
  /** The default is "task". */
  kind?: "task" | "job" | "callback" | "reservation" | "call" | "step";
  /**
   * The only calls that it and its descendants may make, such as "POST /v1/mail/*" or "tool:read_*".
   * By default it has its parent's scope. An empty list is INVALID.
   */
  allow?: readonly string[];
}

/** Refuses an empty scope. On the wire it would be none, and so the parent's whole scope. */
function checkedScope(allow: readonly string[]): string[] {
  const patterns = typeof allow === "string" ? [allow] : [...(allow ?? [])];
  if (patterns.length > 0) return patterns;
  throw new RootfenceError("INVALID", "allow is empty; name the calls, or leave it out to give the parent's scope");
}

export interface Carrier {
  id: string;
  token: string;
}

/** A cluster, found from one or more of its nodes on the first call. A process should share one. */
export class Client {
  readonly #cluster: Cluster;
  readonly #key: () => string;

  constructor(urls: string | readonly string[], { key = "", keyFile, tls = {} }: ClientOptions = {}) {
    this.#key = credential(key, keyFile);
    this.#cluster = new Cluster([urls].flat(), tls);
  }

  /** Creates all of the carriers under the token's, or none. They come back in the same order. */
  async spawn<const Specs extends readonly CarrierSpec[]>(
    token: string,
    specs: Specs,
    options: CallOptions = {},
  ): Promise<{ -readonly [Index in keyof Specs]: Carrier }> {
    parseToken(token);
    const carriers = specs.map(({ name, services, kind = "task", allow }) => ({
      name,
      kind,
      services: [...services],
      ...(allow !== undefined && { allow: checkedScope(allow) }),
    }));
    const read = (reply: Json) => {
      if (!Array.isArray(reply.carriers) || reply.carriers.length !== carriers.length) throw unreadable("carriers");
      return reply.carriers as { -readonly [Index in keyof Specs]: Carrier };
    };
    const attempt = () => this.#cluster.attempt(authority, "Authority/Spawn", { token, carriers }).then(read);
    return persist(attempt, options, { newWork: true });
  }

  /** Makes an effect, at most once for each key of a carrier. Look at the outcome: the service may decline. */
  async commit(service: string, effect: Effect, options: CallOptions = {}): Promise<Receipt> {
    const payload = payloadOf(effect);
    if (payload.length > maxPayload) {
      throw new RootfenceError("TOO_LARGE", `the payload has ${payload.length} bytes; send at most ${maxPayload}`);
    }
    const request = { token: narrow(effect.token, service), key: effect.key, payload };
    const attempt = () => this.#cluster.attempt(service, "Sink/Commit", request).then(readReceipt);
    return persist(attempt, options, { newWork: true });
  }

  /** Creates a root, or gets a live one's token again. The client's key needs the issuer role. */
  async createRoot({ root, services, labels, ttlMs }: NewRoot, options: CallOptions = {}): Promise<RootGrant> {
    const request = { root, services, labels: checkedLabels(labels), ttlMs: checkedTtl(ttlMs) };
    return persist(() => this.#authority("CreateRoot", request).then(readGrant), options);
  }

  /**
   * Lets a root live for `ttlMs` from now, or as long as at its creation, and returns when it expires.
   * The client's key needs the issuer role. REVOKED means that it came too late.
   */
  async renew(root: RootEpoch, options: CallOptions & { ttlMs?: number } = {}): Promise<Date> {
    const request = { ...epochRequest(root), ttlMs: checkedTtl(options.ttlMs) };
    const attempt = orderedRenewal(request, (sent) => this.#authority("Renew", sent));
    return persist(() => attempt().then(readExpiry), options);
  }

  /** Ends a run with its root's own token, and no key. It is a revoke, and resolves and rejects as that does. */
  async finish(token: string, options: CallOptions = {}): Promise<Revocation> {
    parseToken(token);
    return this.#acknowledged("Finish", { token }, (reply) => readRevocations(reply)[0] as Revocation, options);
  }

  /** Records that the token's carrier has ended its work, so it may be sealed, and returns its id. Needs no key. */
  async finishCarrier(token: string, options: CallOptions = {}): Promise<string> {
    parseToken(token);
    return persist(async () => {
      const { carrier } = await this.#authority("FinishCarrier", { token });
      if (typeof carrier !== "string" || !carrier) throw unreadable("carrier");
      return carrier;
    }, options);
  }

  /** Asks once whether the token's carrier is known to be revoked. False does not say that it may act. Needs no key. */
  async isRevoked(token: string): Promise<boolean> {
    parseToken(token);
    return (await this.#authority("CheckCarrier", { token })).revoked === true;
  }

  /**
   * Stops the carrier with this id and its descendants, and lets the rest of its root run on.
   * It resolves and rejects as `revoke` does, with one Revocation for each root that has held the carrier.
   */
  async revokeCarrier(request: { carrier: string; reason: string }, options: CallOptions = {}): Promise<Revocation[]> {
    const { carrier, reason } = request;
    return this.#acknowledged("RevokeCarrier", { carrier, reason }, readRevocations, options);
  }

  /** Starts the epoch after a revoked one. The client's key needs the issuer role. */
  async reauthorize(revoked: RootEpoch, options: CallOptions = {}): Promise<RootGrant> {
    const { root, epoch } = epochRequest(revoked);
    return persist(() => this.#authority("Reauthorize", { root, afterEpoch: epoch }).then(readGrant), options);
  }

  /**
   * Puts carriers, named by id, under another root too. The client's key needs the issuer role.
   * If only some are rebound, the error is a PartlyRebound.
   */
  async rebind(carriers: readonly string[], to: RootEpoch, options: CallOptions = {}): Promise<Rebound> {
    const { root, epoch } = epochRequest(to);
    const request = { carriers, toRoot: root, toEpoch: epoch };
    const explain = (error: unknown) => {
      const rebound = error instanceof RootfenceError && error.details.rebound;
      throw Array.isArray(rebound) && rebound.length > 0 ? new PartlyRebound(error as RootfenceError) : error;
    };
    return persist(() => this.#authority("Rebind", request).then(readRebound, explain), options);
  }

  /**
   * Revokes roots. The client's key needs the revoker role.
   *
   * It resolves only once all are acknowledged. Look at each one's `rebound` and `indeterminate`. NotAcknowledged
   * means FORCED, or still PENDING after `retryForMs`, and the revoke then goes on in the cluster.
   */
  async revoke(request: RevokeRequest, options: CallOptions = {}): Promise<Revocation[]> {
    const read = request.block ? readAnyRevocations : readRevocations;
    const body = selectionRequest(request);
    // Exact epochs need no id, and the answer would wait for the id's shard.
    const exact = request.roots?.length && request.roots.every((root) => typeof root !== "string");
    return this.#acknowledged("Revoke", exact ? { ...body, requestId: request.requestId } : body, read, options);
  }

  /**
   * Lifts the block of exactly these labels, and returns the others that still refuse a root with them.
   * This and the next two calls need the revoker role.
   */
  async unblock(labels: Record<string, string>, options: CallOptions = {}): Promise<Block[]> {
    const request = { labels: checkedLabels(labels), requestId: randomUUID() };
    return persist(() => this.#authority("Unblock", request).then((reply) => readBlocks(reply.remaining)), options);
  }

  /**
   * Pauses roots. It resolves once nothing can commit under them until they are resumed.
   * NotAcknowledged means that effects may still land. Epochs that are revoked are not in the list.
   */
  async suspend(request: SuspendRequest, options: CallOptions = {}): Promise<Suspension[]> {
    return this.#acknowledged("Suspend", selectionRequest(request, "\nsuspend"), readSuspensions, options);
  }

  /** Lets suspended roots go on, and returns those that can act now. It never undoes a revoke. */
  async resume(request: ResumeRequest, options: CallOptions = {}): Promise<RootEpoch[]> {
    return this.#acknowledged("Resume", selectionRequest(request, "\nresume"), readResumed, options);
  }

  /**
   * Pauses some services, or all. It resolves once nothing can commit there, under any root, until the resume.
   * NotAcknowledged means that effects may still land.
   */
  async suspendServices(request: SuspendServicesRequest, options: CallOptions = {}): Promise<ServiceSuspension[]> {
    return this.#acknowledged("SuspendServices", selectionRequest(request), readServiceSuspensions, options);
  }

  /** Ends what `suspendServices` began with the same services, and returns the suspensions of other services. */
  async resumeServices(request: ResumeServicesRequest, options: CallOptions = {}): Promise<ServiceSuspension[]> {
    return this.#acknowledged("ResumeServices", selectionRequest(request), readServiceSuspensions, options);
  }

  /** Says which services are suspended, and how far. The client's key needs the auditor or the revoker role. */
  async listServiceSuspensions(options: CallOptions = {}): Promise<ServiceSuspension[]> {
    return this.#read("ListServiceSuspensions", {}, readServiceSuspensions, options);
  }

  /** Lists the blocks that stand, newest first. The client's key needs the auditor or the revoker role. */
  async listBlocks(options: CallOptions = {}): Promise<Block[]> {
    return this.#read("ListBlocks", {}, (reply) => readBlocks(reply.blocks), options);
  }

  /** Says how far a revoke has come. The client's key needs the auditor or the revoker role. */
  async getRevocation(root: string | RootEpoch, options: CallOptions = {}): Promise<Revocation> {
    return this.#read("GetRevocation", epochRequest(root), readRevocation, options);
  }

  /** Says also which carriers a live root has stopped. The client's key needs the auditor or the revoker role. */
  async getRoot(root: string | RootEpoch, options: CallOptions = {}): Promise<RootState> {
    return this.#read("GetRoot", epochRequest(root), readRootState, options);
  }

  /** Fetches a revoked epoch's certificate. The client's key needs the auditor or the revoker role. */
  async getCertificate(root: string | RootEpoch, options: CallOptions = {}): Promise<Certificate> {
    return this.#read("GetCertificate", epochRequest(root), readCertificate, options);
  }

  /**
   * Says what a root's carriers, or one of them, have done and are doing, until its revoke is final.
   * This and the next four calls need the auditor or the revoker role.
   */
  async getActivity(root: string | RootEpoch, options: CallOptions & { carrier?: string } = {}): Promise<Activity> {
    return this.#read("GetActivity", { ...epochRequest(root), carrier: options.carrier }, readActivity, options);
  }

  /** Lists the busiest services, roots and carriers of the last minute. The numbers are approximate. */
  async getTop(filter: TopFilter = {}, options: CallOptions = {}): Promise<Top> {
    return this.#read("GetTop", { ...filter }, readTop, options);
  }

  /** Lists past and pending revokes. */
  async listIncidents(
    { since, until, ...rest }: IncidentFilter = {},
    options: CallOptions = {},
  ): Promise<IncidentList> {
    const request = { ...rest, sinceMs: since?.getTime(), untilMs: until?.getTime() };
    return this.#read("ListIncidents", request, readIncidents, options);
  }

  /** Fetches an incident, with its epochs. */
  async getIncident(id: string, options: CallOptions = {}): Promise<IncidentDetail> {
    return this.#read("GetIncident", { id }, readIncidentDetail, options);
  }

  /** Fetches the evidence of up to 2,000 final epochs, as a zip file for `rootfence verify`. */
  async getBundle(roots: readonly RootEpoch[], options: CallOptions & { title?: string } = {}): Promise<Uint8Array> {
    return this.#read("GetBundle", { roots: roots.map(epochRequest), incident: options.title }, readBundle, options);
  }

  /**
   * Returns a guard for an external service. The client's key needs that service's role.
   *
   * The process locks `lockFile` until it ends, with the program flock. The next process to lock that file thus proves
   * this one dead, which starts the service's declared time for the permits that this one left open.
   */
  guard(service: string, { lockFile }: { lockFile?: string | undefined } = {}): Guard {
    const sink = (method: string, request: Json) =>
      this.#cluster.attempt(service, `Sink/${method}`, request, this.#key());
    return new Guard(service, sink, undefined, lockFile === undefined ? undefined : takeLock(lockFile));
  }

  /** Closes the connections. Close guards first. */
  close(): void {
    this.#cluster.close();
  }

  #read<T>(method: string, request: Json, read: (reply: Json) => T, options: CallOptions): Promise<T> {
    return retry(() => this.#authority(method, request).then(read), options.retryForMs ?? defaultRetryForMs);
  }

  /** Repeats a call that may be PENDING. */
  async #acknowledged<T>(method: string, request: Json, read: (reply: Json) => T, options: CallOptions): Promise<T> {
    const body = { ...request, waitMs: revokeStepMs };
    let unacknowledged: NotAcknowledged | undefined;
    const remember = (error: unknown) => {
      if (error instanceof RootfenceError && ["PENDING", "FORCED"].includes(error.reason)) {
        unacknowledged = new NotAcknowledged(error);
      }
      throw error;
    };
    try {
      const stops = method === "Revoke" || method === "Suspend";
      return await persist(() => this.#authority(method, body).then(read, remember), options, { stops });
    } catch (error) {
      // A later failure must not hide that the roots are already cut or changed, unless that was undone.
      throw reasonOf(error) === "OVERRULED" ? error : (unacknowledged ?? error);
    }
  }

  #authority(method: string, request: Json): Promise<Json> {
    return this.#cluster.attempt(authority, `Authority/${method}`, request, this.#key());
  }
}

/**
 * Repeats a call that changes something. Its error speaks for all the attempts.
 * A call that `stops` exact epochs does so also if it cannot check its request id.
 * A call without a key is not repeated once it may have taken effect.
 */
export async function persist<T>(
  attempt: () => Promise<T>,
  options: CallOptions,
  { stops = false, newWork = false, hasKey = true } = {},
): Promise<T> {
  const { retryForMs = defaultRetryForMs } = options;
  let uncertain = false;
  const again = (reason: string) => {
    uncertain ||= kindOf(reason) === "unknown";
    return kindOf(reason) !== "final" && reason !== "SUSPENDED" && (hasKey || !uncertain);
  };
  try {
    return await retry(attempt, retryForMs, again, { newWork });
  } catch (error) {
    const reason = reasonOf(error);
    // These come from the key's or the request's own record, so they hold for the earlier attempts too.
    const holds = reason === "REVOKED" || reason === "OVERRULED" || (reason === "KEY_REUSED" && !stops);
    if (!uncertain || kindOf(reason) === "unknown" || holds) throw error;
    const message = `an earlier attempt may have taken effect, and the last one got ${messageOf(error)}`;
    throw new RootfenceError("OUTCOME_UNKNOWN", message, error);
  }
}
