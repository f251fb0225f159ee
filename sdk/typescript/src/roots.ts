// The values that the calls of issuers, revokers and auditors take and return, and their JSON forms.
import { RootfenceError } from "./errors.js";
import { type Json, unreadable } from "./messages.js";

export interface RootEpoch {
  root: string;
  epoch: number;
}

export interface RootGrant extends RootEpoch {
  /** It only spawns. */
  token: string;
}

export interface RevokeRequest {
  /** A bare name means its newest epoch. */
  roots?: readonly (string | RootEpoch)[];
  /** With `issuer`, in place of `roots`: every epoch that matches all of them. */
  labels?: Record<string, string>;
  issuer?: string;
  /** It goes into the certificates. */
  reason: string;
  /** A later call with the same id means the same epochs, whatever has been created since. */
  requestId?: string;
  /** With `labels` alone: no root with them can be created until `unblock`, and none need match yet. */
  block?: boolean;
}

/** A carrier that a revoke has not stopped, or not provably. */
export interface Survivor {
  carrier: string;
  name: string;
  /** "rebound" or "indeterminate". */
  bucket: string;
  reboundTo: RootEpoch | undefined;
  why: string;
}

/** One thing that a revoke waits for. */
export interface Wait {
  /** "fence", "permit", "release", "archive", "descendants" or "parts". */
  step: string;
  service: string;
  carrier: string;
  attemptId: string;
}

/** How far the revoke of one epoch has come. Carriers can survive one that is acknowledged. */
export interface Revocation extends RootEpoch {
  /** "live", "cut", "fenced", "acknowledged" or "forced", or "drained" while a part of a stop waits for the others. */
  state: string;
  acknowledged: boolean;
  carriers: number;
  /** How many carriers run on under another root. */
  rebound: number;
  /** How many carriers had an effect whose outcome nobody knows. */
  indeterminate: number;
  /** The first 10 of each. The certificate has them all. */
  survivors: Survivor[];
  /** Until the revoke is final: how many more carriers are shared with another root. */
  shared: number;
  /** While it is pending: the services that start no new effect of this epoch. */
  fencedServices: string[];
  /** While it is pending: how many calls may still land. */
  openPermits: number;
  waitingOn: Wait[];
  revokedBy: string;
  reason: string;
  /** It is cut, and after a failover the authority cannot tell yet whether it was acknowledged. */
  unconfirmed: boolean;
  /** Set if this is the stop of one carrier. `root` is then the stop's own id. */
  stop?: Stop;
}

/** What an epoch has withdrawn its authority from. */
export interface RootState {
  revocation: Revocation;
  /** While the epoch is live: the ids of the carriers that it has stopped. */
  stoppedCarriers: string[];
  /** The epoch is live, and a suspension of it stands. */
  suspended: boolean;
}

/** What a stop is about. It withdraws one epoch's authority from a carrier and its descendants. */
export interface Stop extends RootEpoch {
  carrier: string;
  name: string;
}

export interface Certificate {
  /** A DSSE envelope, as JSON. It is not verified here: save it as it is for `rootfence verify`. */
  envelope: string;
  final: boolean;
}

/** PENDING or FORCED: every epoch is cut, suspended or resumed, and at least one is not acknowledged. */
export class NotAcknowledged extends RootfenceError {
  readonly revocations: Revocation[];

  constructor(refusal: RootfenceError) {
    super(refusal.reason, String(refusal.details.message ?? ""), undefined, refusal.details);
    this.revocations = list(refusal.details.revocations).map(readRevocation);
  }
}

/** The ids of the carriers that are rebound. */
export type Rebound = string[] & {
  /** Up to 100 of their steps that can never follow, because the step had ended or the new root is revoked. */
  readonly stepsLeftBehind: string[];
};

/** A rebind failed for some of its carriers. */
export class PartlyRebound extends RootfenceError {
  readonly rebound: string[];

  constructor(refusal: RootfenceError) {
    // A retryable reason would say that nothing happened.
    const reason = refusal.kind === "final" ? refusal.reason : "OUTCOME_UNKNOWN";
    super(reason, String(refusal.details.message ?? ""), undefined, refusal.details);
    this.rebound = readRebound(refusal.details);
  }
}

/** Refuses an epoch such as NaN, which JSON would turn into "the newest". */
export function epochRequest(root: string | RootEpoch): { root: string; epoch?: number } {
  if (typeof root === "string") return { root };
  if (Number.isInteger(root.epoch) && root.epoch >= 1) return { root: root.root, epoch: root.epoch };
  throw new RootfenceError("INVALID", `${root.epoch} is no epoch; count from 1, or pass the name for the newest`);
}

export function readGrant({ root, epoch, token }: Json): RootGrant {
  if (typeof root !== "string" || typeof epoch !== "number" || typeof token !== "string") throw unreadable("root");
  return { root, epoch, token };
}

export function readRebound({ rebound, stepsLeftBehind }: Json): Rebound {
  if (!Array.isArray(rebound)) throw unreadable("list of carriers");
  // The property is not enumerable, so the result still equals a plain array.
  return Object.defineProperty(rebound.map(text), "stepsLeftBehind", {
    value: list(stepsLeftBehind).map(text),
  }) as Rebound;
}

export function readCertificate({ envelope, final }: Json): Certificate {
  if (!envelope) throw unreadable("certificate");
  return { envelope: text(envelope), final: final === true };
}

export function readRevocations(reply: Json): Revocation[] {
  const revocations = list(reply.revocations).map(readRevocation);
  if (revocations.length === 0) throw unreadable("revocations");
  return revocations;
}

export function readRevocation(reply: Json): Revocation {
  if (!reply.root || !reply.epoch || !reply.state) throw unreadable("revocation");
  return {
    root: text(reply.root),
    epoch: count(reply.epoch),
    state: text(reply.state),
    acknowledged: reply.acknowledged === true,
    carriers: count(reply.carriers),
    rebound: count(reply.rebound),
    indeterminate: count(reply.indeterminate),
    survivors: list(reply.survivors).map(readSurvivor),
    shared: count(reply.shared),
    fencedServices: list(reply.fencedServices).map(text),
    openPermits: count(reply.openPermits),
    waitingOn: list(reply.waitingOn).map(readWait),
    revokedBy: text(reply.revokedBy),
    reason: text(reply.reason),
    unconfirmed: reply.unconfirmed === true,
    ...(reply.stop ? { stop: readStop(reply.stop as Json) } : {}),
  };
}

export function readRootState({ revocation, stoppedCarriers }: Json): RootState {
  const given = (revocation ?? {}) as Json;
  return {
    revocation: readRevocation(given),
    stoppedCarriers: list(stoppedCarriers).map(text),
    suspended: Boolean(given.suspension),
  };
}

function readStop({ root, epoch, carrier, name }: Json): Stop {
  return { root: text(root), epoch: count(epoch), carrier: text(carrier), name: text(name) };
}

function readSurvivor({ carrier, name, bucket, reboundTo, reboundToEpoch, why }: Json): Survivor {
  const heir = reboundTo ? { root: text(reboundTo), epoch: count(reboundToEpoch) } : undefined;
  return { carrier: text(carrier), name: text(name), bucket: text(bucket), reboundTo: heir, why: text(why) };
}

function readWait({ step, service, carrier, attemptId }: Json): Wait {
  return { step: text(step), service: text(service), carrier: text(carrier), attemptId: text(attemptId) };
}

// JSON may leave out a field that has its default value.
export const text = (value: unknown) => String(value ?? "");
export const count = (value: unknown) => Number(value ?? 0);
export const list = (value: unknown): Json[] => (Array.isArray(value) ? value : []);
