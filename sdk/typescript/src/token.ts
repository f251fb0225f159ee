// Reads and narrows tokens: rft1_CLAIMS.AUDIENCE~MAC.AUDIENCE~MAC.CHECKSUM. Dropping MACs needs no key.
import { crc32 } from "node:zlib";
import { RootfenceError } from "./errors.js";

export const authority = "authority";
const prefix = "rft1_";
const maxBytes = 8192;
const maxRoot = 128;
// Cluster, generation, key id and slot come before the length of the root's id.
const generationAt = 8;
const rootLengthAt = generationAt + 2 + 2 + 2;
const caveatsForm = /^([ -~\t\n]{0,2047}\n)?$/;
const form = /^(rft1_([\w-]+)(\.[!-~]*))\.([0-9a-f]{8})$/;

/** What a well-formed token says. Nothing in it is verified, and nothing in it is secret. */
export interface Token {
  cluster: string;
  /** "ROOT/EPOCH/ORDINAL". */
  carrier: string;
  root: string;
  epoch: number;
  /** 0 for a root's own token. */
  ordinal: number;
  /** Its services, and "authority" if it can spawn. */
  audiences: string[];
  /** Its scope, and its ancestors'. A call must match a pattern of each. */
  allow: string[][];
}

/** Checks a token's form and checksum. The error is UNAUTHENTICATED or TOO_LARGE. */
export function parseToken(token: string): Token {
  return split(token).parsed;
}

/** Tells whether the id of the carrier's birth root was first created at cluster version 3 or later. */
export function hasScopedKeys(token: string): boolean {
  return Buffer.from(split(token).head.slice(prefix.length), "base64url").readUInt8(generationAt) >= 0x80;
}

/** Returns a token that works at these services only, and cannot spawn. */
export function narrow(token: string, ...services: string[]): string {
  if (services.includes(authority)) {
    throw new RootfenceError("INVALID", `"authority" is not a service; name one of the cluster's`);
  }
  const { parsed, head, macs } = split(token);
  if (services.length === 0) throw new RootfenceError("INVALID", "a token needs at least one audience; name a service");
  let body = head;
  for (const service of new Set(services)) {
    if (!macs.has(service)) {
      throw new RootfenceError(
        "FORBIDDEN",
        parsed.ordinal === 0
          ? "a root's token only spawns; spawn a carrier and use its token"
          : `this token does not cover the service ${quote(service)}; use a carrier that does`,
      );
    }
    body += `.${service}~${macs.get(service)}`;
  }
  return `${body}.${checksum(body)}`;
}

/** Returns the headers that make a request to a protected HTTP API one effect of this carrier. */
export function protectedHeaders(token: string, service: string, key: string): Record<string, string> {
  const narrowed = narrow(token, service);
  if (typeof key !== "string" || !/^[ -~]+$/.test(key)) {
    throw new RootfenceError("INVALID", "a key in a header must be printable ASCII, and not empty; choose another");
  }
  return { "Rootfence-Token": narrowed, "Idempotency-Key": `"${key.replace(/["\\]/g, "\\$&")}"` };
}

/** Returns a name in a form that is safe in a message. */
export function quote(name: string): string {
  return JSON.stringify(String(name).slice(0, 60));
}

function split(token: string): { parsed: Token; head: string; macs: Map<string, string> } {
  if (typeof token === "string" && Buffer.byteLength(token) > maxBytes) {
    throw new RootfenceError("TOO_LARGE", `no token is longer than ${maxBytes} bytes; send the token as it was issued`);
  }
  if (typeof token !== "string" || !token.startsWith(prefix)) {
    const message = `the token is missing or does not start with "${prefix}"; use one from spawn`;
    throw new RootfenceError("UNAUTHENTICATED", message);
  }
  const [, body = "", encoded = "", parts = "", sum] = form.exec(token) ?? [];
  const bytes = Buffer.from(encoded, "base64url");
  const rootLength = bytes[rootLengthAt] ?? 0;
  const end = rootLengthAt + 1 + rootLength + 8;
  const [claims, caveats] = [bytes.subarray(0, end), bytes.toString("latin1", end)];
  const whole = sum === checksum(body) && bytes.toString("base64url") === encoded;
  if (!whole || claims.length < end || rootLength > maxRoot || !caveatsForm.test(caveats)) {
    throw new RootfenceError("UNAUTHENTICATED", "the token is cut short or altered; send it whole, as it was issued");
  }
  const macs = new Map<string, string>();
  for (const part of parts.split(".")) {
    const at = part.indexOf("~");
    if (at >= 0 && !macs.has(part.slice(0, at))) macs.set(part.slice(0, at), part.slice(at + 1));
  }
  const root = claims.subarray(rootLengthAt + 1, -8).toString();
  const epoch = claims.readUInt32BE(claims.length - 8);
  const ordinal = claims.readUInt32BE(claims.length - 4);
  const cluster = claims.toString("hex", 0, 8);
  const lines = caveats.split("\n").map((line) => line.split("\t"));
  const allow = lines.filter(([kind]) => kind === "allow").map((words) => words.slice(1));
  const carrier = `${root}/${epoch}/${ordinal}`;
  const parsed = { cluster, carrier, root, epoch, ordinal, audiences: [...macs.keys()], allow };
  return { parsed, head: prefix + encoded, macs };
}

function checksum(body: string): string {
  return crc32(body).toString(16).padStart(8, "0");
}
