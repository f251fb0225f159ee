// Settles the permits whose holder has fallen silent, and those that a revoke waits for.
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { isOwn } from "./adapters.js";
import { backoff, messageOf, retry, warn } from "./errors.js";
import { type Attempt, type Resolution, type Sink, settlement, upstreamKey } from "./messages.js";

// The sink holds a poll for this long, unless a fence ends it.
const pollIntervalMs = 200;
const busyPollIntervalMs = 20;
const resolveTimeoutMs = 5000;
const maxRunning = 256;
const maxListed = 1 << 16;
const decided = ["committed", "refused", "failed", "unknown"];

/**
 * Either finds the attempt's effect or voids the attempt, in one atomic step at the upstream, so that a holder that
 * wakes later is refused there. Found must mean finished. Any error decides nothing. The signal ends after 5 s.
 */
export type Resolve = (attempt: Attempt, signal: AbortSignal) => Resolution | Promise<Resolution>;

export type Resolves = (voidScope: string) => boolean;

interface Permit {
  permit: string;
  attemptId: string;
  carrier: string;
  key: string;
  operation?: string;
  fenced?: boolean;
  voidable?: boolean;
  voidScope?: string;
  adapter?: string;
  payloadDigest?: string;
  externalRef?: string;
  holder?: string;
  holderState?: string;
}

export class Resolver {
  readonly #sink: Sink;
  readonly #service: string;
  readonly #resolve: Resolve;
  readonly #resolves: Resolves | undefined;
  readonly #running = new Map<string, Promise<unknown>>();
  readonly #setbacks = new Map<string, { failures: number; until: number }>();
  #listingFails = false;

  constructor(sink: Sink, service: string, resolve: Resolve, resolves?: Resolves) {
    this.#sink = sink;
    this.#service = service;
    this.#resolve = resolve;
    this.#resolves = resolves;
  }

  async run(stop: AbortSignal): Promise<void> {
    if (!this.#resolves) {
      warn(
        "this resolver can find attempts but not void them; " +
          "give its effects a voidScope, and runResolver a function `resolves` that takes that scope",
      );
    }
    while (!stop.aborted) {
      const began = performance.now();
      for (const permit of this.#take(await this.#listDue())) {
        const settled = this.#settle(permit).catch((error) => {
          const failures = this.#setBack(permit.attemptId);
          if (failures === 1) warn(`could not resolve attempt ${permit.attemptId}; trying again: ${messageOf(error)}`);
        });
        this.#running.set(
          permit.attemptId,
          settled.finally(() => this.#running.delete(permit.attemptId)),
        );
      }
      const pauseMs = this.#listingFails ? pollIntervalMs : busyPollIntervalMs;
      await sleep(Math.max(began + pauseMs - performance.now(), 0));
    }
    await Promise.all(this.#running.values());
  }

  async #listDue(): Promise<Map<string, Permit>> {
    const due = new Map<string, Permit>();
    let pageToken: unknown = "";
    try {
      do {
        const request = {
          service: this.#service,
          dueOnly: true,
          voidableOnly: true,
          waitMs: pollIntervalMs,
          pageToken,
        };
        const page = await this.#sink("ListPermits", request);
        for (const permit of (page.permits ?? []) as Permit[]) {
          if (isOurs(permit) && this.#takes(permit)) due.set(permit.attemptId, permit);
        }
        pageToken = page.nextPageToken;
      } while (pageToken && due.size < maxListed);
      this.#listingFails = false;
    } catch (error) {
      if (!this.#listingFails) warn(`could not list due permits; trying again: ${messageOf(error)}`);
      this.#listingFails = true;
    }
    return due;
  }

  #takes({ voidScope = "" }: Permit): boolean {
    try {
      // Only true counts, since a promise is truthy whatever it says.
      return !this.#resolves || this.#resolves(voidScope) === true;
    } catch {
      return false; // A scope that it cannot read is another's.
    }
  }

  /** Those that have failed least go first, and among them the ones that a revoke waits for. */
  #take(due: Map<string, Permit>): Permit[] {
    for (const id of this.#setbacks.keys()) if (!due.has(id)) this.#setbacks.delete(id);
    const now = performance.now();
    const rank = (p: Permit) => 2 * (this.#setbacks.get(p.attemptId)?.failures ?? 0) + (p.fenced ? 0 : 1);
    return [...due.values()]
      .filter(({ attemptId }) => !this.#running.has(attemptId) && (this.#setbacks.get(attemptId)?.until ?? 0) <= now)
      .sort((a, b) => rank(a) - rank(b))
      .slice(0, maxRunning - this.#running.size);
  }

  async #settle(permit: Permit): Promise<void> {
    const signal = AbortSignal.timeout(resolveTimeoutMs);
    // A resolver that ignores the signal must not hold its place for ever.
    const timedOut = once(signal, "abort").then(() => Promise.reject(signal.reason));
    timedOut.catch(() => {});
    const found = await Promise.race([this.#resolve(attemptOf(this.#service, permit), signal), timedOut]);
    if (found?.outcome === "open") {
      this.#setBack(permit.attemptId);
      return;
    }
    if (!decided.includes(found?.outcome)) {
      throw new Error(`the resolver returned the outcome ${found?.outcome}; return ${decided.join(", ")} or open`);
    }
    if (["failed", "unknown"].includes(found.outcome) && !this.#resolves) {
      throw new Error(
        "the resolver has not found the attempt, which may be another upstream's; " +
          "give runResolver `resolves`, or run rootfence permit settle",
      );
    }
    const request = settlement(permit.permit, found.outcome, found);
    await retry(() => this.#sink("Settle", request), resolveTimeoutMs);
  }

  /** Puts an undecided attempt behind the others, and returns how often that has happened. */
  #setBack(id: string): number {
    const failures = (this.#setbacks.get(id)?.failures ?? 0) + 1;
    this.#setbacks.set(id, { failures, until: performance.now() + backoff(failures) });
    return failures;
  }
}

function isOurs(permit: Permit): boolean {
  return permit.voidable === true && isOwn(permit);
}

function attemptOf(service: string, permit: Permit): Attempt {
  const { attemptId, carrier, key, operation = "", payloadDigest = "", voidScope = "", externalRef = "" } = permit;
  const derived = upstreamKey(permit.holder ?? "", service, carrier, key, payloadDigest);
  return {
    id: attemptId,
    carrier,
    key,
    operation,
    upstreamKey: derived,
    voidScope,
    externalRef,
    holderState: permit.holderState,
  };
}
