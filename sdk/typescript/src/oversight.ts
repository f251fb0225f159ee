// What an operator looks at before a revoke and after it, and the JSON forms of that.
import { type Json, unreadable } from "./messages.js";
import { count, list, type Revocation, type RootEpoch, readRevocation, text } from "./roots.js";

/** One call of a carrier at a service, without its payload or its answer. */
export interface Call {
  carrier: string;
  service: string;
  /** Such as "POST /v1/refunds". An atomic service's effects have none. */
  operation: string;
  key: string;
  /** A receipt's outcome, or "open". */
  status: string;
  time: Date;
  attemptId: string;
}

/** One carrier's calls, counted by outcome. */
export interface CarrierActivity {
  id: string;
  name: string;
  committed: number;
  refused: number;
  read: number;
  notProcessed: number;
  unknown: number;
  abandoned: number;
  openPermits: number;
  /** Its last 3 calls that have ended, newest first, if they are among the root's last few thousand. */
  latest: Call[];
}

/** What has been done under one epoch so far. */
export interface Activity extends RootEpoch {
  carriers: CarrierActivity[];
  /** The oldest 100 calls that are under way. */
  open: Call[];
  /** The last 20 calls that have ended, newest first. */
  latest: Call[];
  /** Partitions that did not answer. What was done there is missing. */
  unreachable: string[];
}

/** The epochs that one key cut for one reason, with no pause of over an hour. */
export interface Incident {
  id: string;
  revokedBy: string;
  reason: string;
  beganAt: Date;
  lastAt: Date;
  roots: number;
  /** It may have begun before the list does, and have more roots. */
  partial: boolean;
}

export interface IncidentFilter {
  since?: Date;
  until?: Date;
  /** A part of the reason or of the key's name. */
  contains?: string;
  /** The default is 50. */
  limit?: number;
}

export interface IncidentList {
  /** Newest first. */
  incidents: Incident[];
  /** There may be older ones. */
  more: boolean;
}

export interface IncidentDetail extends Incident {
  /** Up to 50,000 of its epochs. */
  revocations: Revocation[];
}

export function readActivity(reply: Json): Activity {
  if (!reply.root || !reply.epoch) throw unreadable("activity");
  return {
    root: text(reply.root),
    epoch: count(reply.epoch),
    carriers: list(reply.carriers).map(readCarrier),
    open: list(reply.open).map(readCall),
    latest: list(reply.latest).map(readCall),
    unreachable: list(reply.unreachable).map(text),
  };
}

function readCarrier(c: Json): CarrierActivity {
  return {
    id: text(c.id),
    name: text(c.name),
    committed: count(c.committed),
    refused: count(c.refused),
    read: count(c.read),
    notProcessed: count(c.notProcessed),
    unknown: count(c.unknown),
    abandoned: count(c.abandoned),
    openPermits: count(c.openPermits),
    latest: list(c.latest).map(readCall),
  };
}

function readCall(c: Json): Call {
  return {
    carrier: text(c.carrier),
    service: text(c.service),
    operation: text(c.operation),
    key: text(c.key),
    status: text(c.status),
    time: new Date(text(c.time)),
    attemptId: text(c.attemptId),
  };
}

function readIncident(i: Json): Incident {
  if (!i.id) throw unreadable("incident");
  return {
    id: text(i.id),
    revokedBy: text(i.revokedBy),
    reason: text(i.reason),
    beganAt: new Date(text(i.beganAt)),
    lastAt: new Date(text(i.lastAt)),
    roots: count(i.roots),
    partial: i.partial === true,
  };
}

export function readIncidents({ incidents, more }: Json): IncidentList {
  return { incidents: list(incidents).map(readIncident), more: more === true };
}

export function readIncidentDetail({ incident, revocations }: Json): IncidentDetail {
  return { ...readIncident((incident ?? {}) as Json), revocations: list(revocations).map(readRevocation) };
}

export function readBundle({ bundle }: Json): Uint8Array {
  if (!bundle) throw unreadable("bundle");
  return Buffer.from(text(bundle), "base64");
}
