// The values of the calls that renew, suspend and block roots, and their JSON forms.
import { createHash, randomUUID } from "node:crypto";
import { RootfenceError } from "./errors.js";
import { type Json, unreadable } from "./messages.js";
import type { Revocation, RevokeRequest, RootEpoch } from "./roots.js";
import { count, epochRequest, readRevocation, text } from "./roots.js";
import { quote } from "./token.js";

export interface NewRoot {
  root: string;
  services: readonly string[];
  labels?: Record<string, string>;
  /** If set, the root is revoked after this long unless it is renewed. */
  ttlMs?: number;
}

/** Its reason goes into the audit log. */
export type SuspendRequest = Omit<RevokeRequest, "block">;

export interface ResumeRequest extends Omit<SuspendRequest, "reason"> {
  /** With one epoch: end the suspension with this number, whoever made it. */
  suspension?: number;
  /** End the suspensions of the key with this name, in place of your own. */
  suspendedBy?: string;
}

export interface Suspension extends RootEpoch {
  /** It counts the epoch's suspensions from 1. */
  number: number;
  suspendedBy: string;
  reason: string;
}

/** While it stands, no root that has all of its labels can be created or reauthorized. */
export interface Block {
  labels: Record<string, string>;
  blockedBy: string;
  reason: string;
}

/** Refuses 0, and NaN, which JSON would drop: either would mean that a root never expires. */
export function checkedTtl(ttlMs: number | undefined): number | undefined {
  if (ttlMs === undefined || (Number.isInteger(ttlMs) && ttlMs > 0)) return ttlMs;
  throw new RootfenceError("INVALID", `a ttlMs of ${ttlMs} is not a time to live; pass a whole number above 0`);
}

/** Refuses what JSON would drop. Without one of its labels, a selector takes more roots, and a root is missed. */
export function checkedLabels(labels: Record<string, string> | undefined): Record<string, string> | undefined {
  if (labels === undefined) return undefined;
  if (Object.prototype.toString.call(labels) !== "[object Object]") {
    throw new RootfenceError("INVALID", "labels is no plain object; pass one, such as { team: 'billing' }");
  }
  for (const [name, value] of Object.entries(labels)) {
    if (typeof value !== "string") {
      throw new RootfenceError("INVALID", `the label ${quote(name)} is ${typeof value}; give it a string`);
    }
  }
  return { ...labels };
}

/** The fields that choose roots or suspensions. If one were dropped, the others would choose more. */
const narrowing = ["roots", "labels", "issuer", "suspension", "suspendedBy"] as const;

/** Shards own ranges of the first 16 bits of a name's SHA-256. Names that share 10 nearly always share a shard. */
const placeOf = (name: string) => createHash("sha256").update(name).digest().readUInt16BE() >> 6;

/** Draws a request id that the root's shard keeps, so that no other shard's fault holds up the call. */
function idBeside(root: string | undefined, pinSuffix: string): string {
  if (typeof root !== "string") return randomUUID();
  for (const place = placeOf(root); ; ) {
    const id = randomUUID();
    if (placeOf(id + pinSuffix) === place) return id;
  }
}

/**
 * Other fields go along, so that the node refuses a misspelt one, which might have narrowed the call.
 * A node keeps the call's id with `pinSuffix` after it.
 */
export function selectionRequest(request: RevokeRequest | ResumeRequest, pinSuffix = ""): Json {
  const given: Record<string, unknown> = { ...request };
  for (const name of narrowing) {
    if (name in given && (given[name] === undefined || given[name] === null || Number.isNaN(given[name]))) {
      throw new RootfenceError("INVALID", `${name} is ${given[name]}; give it a value, or leave the field out`);
    }
  }
  // A node would read "0" as none, and JSON makes null of Infinity.
  if ("suspension" in given && !Number.isInteger(given.suspension)) {
    throw new RootfenceError("INVALID", "suspension is not a whole number; give it one, or leave the field out");
  }
  const labels = checkedLabels(request.labels);
  const roots = request.roots?.map(epochRequest);
  // A node takes an empty field for none. Beside named roots, labels and an issuer narrow nothing.
  const empty = {
    labels: !roots?.length && labels && Object.keys(labels).length === 0,
    issuer: !roots?.length && given.issuer === "",
    suspension: given.suspension === 0,
    suspendedBy: given.suspendedBy === "",
  };
  for (const [name, isEmpty] of Object.entries(empty)) {
    if (isEmpty) throw new RootfenceError("INVALID", `${name} is empty; give it a value, or leave the field out`);
  }
  return { ...given, labels, roots, requestId: request.requestId || idBeside(roots?.[0]?.root, pinSuffix) };
}

export function readExpiry({ expiresAt }: Json): Date {
  const expiry = new Date(text(expiresAt));
  if (Number.isNaN(expiry.getTime())) throw unreadable("expiry");
  return expiry;
}

/** A block may match no root. */
export const readAnyRevocations = ({ revocations }: Json): Revocation[] => listed(revocations).map(readRevocation);

export const readSuspensions = ({ suspensions }: Json): Suspension[] =>
  listed(suspensions).map((s) => ({
    ...readEpoch(s),
    number: count(s.number),
    suspendedBy: text(s.suspendedBy),
    reason: text(s.reason),
  }));

export const readResumed = ({ resumed }: Json): RootEpoch[] => listed(resumed).map(readEpoch);

export const readBlocks = (blocks: unknown): Block[] =>
  listed(blocks).map(({ labels, blockedBy, reason }) => ({
    labels: labels as Record<string, string>,
    blockedBy: text(blockedBy),
    reason: text(reason),
  }));

const readEpoch = ({ root, epoch }: Json): RootEpoch => ({ root: text(root), epoch: count(epoch) });

/** A node sends an empty list too, so an answer without one is not a node's. */
export function listed(value: unknown): Json[] {
  if (!Array.isArray(value)) throw unreadable("list");
  return value;
}
