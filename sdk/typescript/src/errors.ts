// What a caller may conclude from a failure, and when to try again.
import { setTimeout as sleep } from "node:timers/promises";
import { budget } from "./budget.js";

/** final: repeating is of no use. retryable: nothing happened. unknown: ask again with the same key. */
export type Kind = "final" | "retryable" | "unknown";

const retryable = ["STALE_VIEW", "OVERLOADED", "UNAVAILABLE", "SUSPENDED"];
const final = [
  "REVOKED",
  "KEY_REUSED",
  "INVALID",
  "TOO_LARGE",
  "NOT_FOUND",
  "UNAUTHENTICATED",
  "FORBIDDEN",
  "FORCED",
  "OVERRULED",
  "ANSWER_UNAVAILABLE",
];

/** Classifies a reason, such as a Rootfence-Reason header. One that this version does not know concludes nothing. */
export function kindOf(reason: string): Kind {
  if (final.includes(reason)) return "final";
  return retryable.includes(reason) ? "retryable" : "unknown";
}

/** A failed call. Act on its kind, or on its reason, such as "REVOKED". */
export class RootfenceError extends Error {
  override readonly name = "RootfenceError";
  readonly reason: string;
  readonly kind: Kind;
  /** The node's rootfence.v1.Error, as JSON. */
  readonly details: Record<string, unknown>;

  constructor(reason: string, message: string, cause?: unknown, details: Record<string, unknown> = {}) {
    super(`${reason}: ${message}`, cause === undefined ? {} : { cause });
    this.reason = reason;
    this.kind = kindOf(reason);
    this.details = details;
  }
}

/** An error without a reason concludes nothing. */
export function reasonOf(error: unknown): string {
  return error instanceof RootfenceError ? error.reason : "OUTCOME_UNKNOWN";
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Reports whether the same call, from the same holder, may succeed soon. A suspension waits for a person. */
export function isTransient(reason: string): boolean {
  return (kindOf(reason) === "retryable" && reason !== "SUSPENDED") || reason === "OUTCOME_UNKNOWN";
}

export function warn(message: string): void {
  process.emitWarning(message, "RootfenceWarning");
}

/** Returns milliseconds to wait. They stay few through an election, and then grow to a second. */
export function backoff(failures: number): number {
  return (Math.min(4 * 2 ** failures, 80 + 10 * failures, 1000) * (1 + Math.random())) / 2;
}

/** No election will end an overload, and retries prolong it, so the wait doubles all the way to two seconds. */
function backoffAfterOverload(failures: number): number {
  return (Math.min(16 * 2 ** failures, 2000) * (1 + Math.random())) / 2;
}

/**
 * Repeats a call while `again` says so. No attempt starts after `ms`, and none is cut short by them.
 * After OVERLOADED, `newWork` also waits for the budget. A settlement or a revoke ends work, and never does.
 */
export async function retry<T>(
  call: () => Promise<T>,
  ms: number,
  again = isTransient,
  { newWork = false } = {},
): Promise<T> {
  const deadline = performance.now() + ms;
  let paced = false;
  for (let failures = 0; ; ) {
    try {
      const answer = await call();
      if (newWork) budget.earn(paced);
      return answer;
    } catch (error) {
      if (!again(reasonOf(error))) throw error;
      paced = newWork && reasonOf(error) === "OVERLOADED";
      do {
        const wait = (paced ? backoffAfterOverload : backoff)(++failures);
        if (!(performance.now() + wait <= deadline)) throw error;
        await sleep(wait);
      } while (paced && !budget.take());
    }
  }
}
