// The values that calls take and return, and their JSON forms.
import { createHash } from "node:crypto";
import type { AnswerHeaders, AnswerKind } from "./classify.js";
import { RootfenceError, warn } from "./errors.js";

// It takes the place of a result that is too large. Every SDK knows it, and ledgers hold it.
const notKept = "rootfence: this result could not be kept";
const maxResult = 66 << 10;
const maxExternalRef = 1024;

export type Json = Record<string, unknown>;

/** Makes one attempt at a Sink method of one service. It ends within seconds. */
export type Sink = (method: string, request: Json) => Promise<Json>;

export interface Effect {
  token: string;
  /** Names the effect among its carrier's. One key is at most one effect. */
  key: string;
  /** Text travels as UTF-8. The key is refused with any other payload. */
  payload?: Uint8Array | string;
}

/** The first and only answer to one key of a carrier at a service. */
export interface Receipt {
  id: string;
  /**
   * "committed", "declined", "refused", "read", "unknown" or "abandoned". Or "not_processed", after which the key runs
   * again, or "open", while the request may still land.
   */
  outcome: string;
  root: string;
  epoch: number;
  result: Uint8Array;
  externalRef: string;
  attemptId: string;
  /** An earlier call or attempt made the effect. */
  replayed: boolean;
  /** The owner's declaration that the outcome relies on. */
  declaration: string;
  /** The name of the key of the person on whose word the outcome stands. */
  settledBy: string;
  note: string;
}

/** One try at an external effect, made while its permit is open. */
export interface Attempt {
  /** Shared with no other attempt. Give it to the upstream as a unique key. */
  id: string;
  carrier: string;
  key: string;
  operation: string;
  /** An idempotency key for the upstream, which stays the same across a retry, a sibling and a new epoch. */
  upstreamKey: string;
  /** The effect's. */
  voidScope: string;
  /** For a resolver: what the holder kept when it left the permit open, such as a task's id. */
  externalRef?: string;
  /** For a resolver: "alive", "silent" or "stopped". Only a holder that has stopped is known to send no more. */
  holderState?: string;
}

/** What the upstream answered. The receipt keeps it. A field over its limit is left out, with a warning. */
export interface Result {
  /** At most 66 KiB. */
  body?: Uint8Array | string;
  /** The upstream's own name for the effect: at most 1,024 bytes of plain text. */
  externalRef?: string;
  /** The HTTP status or JSON-RPC error code of an answer that was read to its end. 0 says that no answer came. */
  status?: number;
  /** By default, that of the status, and "done" if there is no status. */
  kind?: AnswerKind;
  /** They go with a status, count for Retry-After and a --not-sent-header, and are not kept. */
  headers?: AnswerHeaders;
}

/** What a resolver found. */
export interface Resolution extends Pick<Result, "body" | "externalRef"> {
  /**
   * "committed" or "refused": the upstream has finished, with yes or no. "failed": the attempt is void. "unknown": it
   * can no longer land, and left no trace. "open": the upstream is still at work.
   */
  outcome: "committed" | "refused" | "failed" | "unknown" | "open";
}

/**
 * The end of the holder says which calls share the key, so that a resolver derives the one that was sent.
 * `payloadDigest` is in base64. The key has the form of a UUID.
 */
export function upstreamKey(
  holder: string,
  service: string,
  carrier: string,
  key: string,
  payloadDigest: string,
): string {
  // No name and no key holds a zero byte.
  let scope = carrier.split("/").slice(0, -2).join("/");
  if (holder.endsWith("~s~g")) scope = `${service}\0${scope}`;
  if (holder.endsWith("~c~g")) scope = `${service}\0\0${carrier}`;
  const sum = createHash("sha256")
    .update(`rootfence upstream key\0${scope}\0${key}\0`)
    .update(payloadDigest, "base64")
    .digest();
  sum.writeUInt8((sum.readUInt8(6) & 0x0f) | 0x40, 6);
  sum.writeUInt8((sum.readUInt8(8) & 0x3f) | 0x80, 8);
  return sum.toString("hex", 0, 16).replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** Refuses other types, which Buffer.from would turn into bytes that the caller did not mean. */
export function payloadOf({ payload = "" }: Pick<Effect, "payload">): Buffer {
  if (isData(payload)) return Buffer.from(payload);
  throw new RootfenceError("INVALID", "the payload is neither text nor a Uint8Array; encode it first");
}

function isData(value: unknown): value is Uint8Array | string {
  return typeof value === "string" || value instanceof Uint8Array;
}

/** Refuses what only looks like a Result, such as a Response, whose other fields may say that the work goes on. */
export function isResult(value: object | null): boolean {
  if (value === null) return false;
  const { body, externalRef: _ref, status, kind: _kind, headers, ...others } = value as Result;
  const plain = [Object.prototype, null].includes(Object.getPrototypeOf(value));
  return plain && (!headers || status !== undefined) && Object.keys(others).length === 0 && isData(body ?? "");
}

export function unreadable(what: string): RootfenceError {
  return new RootfenceError("OUTCOME_UNKNOWN", `the node's answer has no readable ${what}; check its URL and version`);
}

export function readReceipt(reply: Json): Receipt {
  const receipt = (reply.receipt ?? {}) as Json;
  const { outcome, root, epoch, result, externalRef, attemptId, declaration, settledBy, note } = receipt;
  const id = outcome === "open" ? "" : receipt.id;
  if (typeof id !== "string" || typeof outcome !== "string") throw unreadable("receipt");
  return {
    id,
    outcome,
    root: String(root ?? ""),
    epoch: Number(epoch ?? 0),
    result: Buffer.from(String(result ?? ""), "base64"),
    externalRef: String(externalRef ?? ""),
    attemptId: String(attemptId ?? ""),
    replayed: reply.replayed === true,
    declaration: String(declaration ?? ""),
    settledBy: String(settledBy ?? ""),
    note: String(note ?? ""),
  };
}

/** Builds a request that the sink cannot refuse for its size: a permit must settle whatever its result. */
export function settlement(permit: string, outcome: string, result?: Result, declaration = ""): Json {
  let externalRef = result?.externalRef ?? "";
  const plain = typeof externalRef === "string" && !/[\p{Cc}\p{Cs}]/u.test(externalRef);
  if (!plain || Buffer.byteLength(externalRef) > maxExternalRef) {
    warn(`settling a permit without its reference, which must be at most ${maxExternalRef} bytes of plain text`);
    externalRef = "";
  }
  const encoded = bodyOf(result).toString("base64");
  return { permit, outcome, externalRef, result: encoded, upstreamFinished: outcome === "unknown", declaration };
}

/** Returns the result's body as a receipt holds it. */
export function bodyOf(result?: Result): Buffer {
  const body = result?.body ?? "";
  if (isData(body) && Buffer.byteLength(body) <= maxResult) return Buffer.from(body);
  warn(`settling a permit without its result, which must be at most ${maxResult} bytes`);
  return Buffer.from(notKept);
}

/** Returns the receipt, unless its result could not be kept. */
export function withResult(receipt: Receipt): Receipt {
  if (!Buffer.from(notKept).equals(receipt.result)) return receipt;
  const { id, outcome, attemptId } = receipt;
  const message = `attempt ${attemptId} is ${outcome}, so do not repeat it, but its result was not kept`;
  throw new RootfenceError("ANSWER_UNAVAILABLE", message, undefined, { receipt: id, outcome });
}
