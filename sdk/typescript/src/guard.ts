// Fences effects that happen outside the sink.
//
// The guard acts only while it holds an open permit, at most once for each permit, and just after the sink confirmed
// that no fence has arrived. It settles only what it knows for certain, and otherwise leaves the permit open, so that a
// revoke waits for a resolver. It never reports "this did nothing" about a call that may have done something.
import { createHash, randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { classify, type Declarations, freesKey, kindOfAnswer, type Observation } from "./classify.js";
import { isTransient, kindOf, messageOf, RootfenceError, reasonOf, retry, warn } from "./errors.js";
import type { Lock } from "./lock.js";
import type { Attempt, Effect, Json, Receipt, Result, Sink } from "./messages.js";
import {
  bodyOf,
  isResult,
  payloadOf,
  readReceipt,
  settlement,
  unreadable,
  upstreamKey,
  withResult,
} from "./messages.js";
import { type Resolve, Resolver, type Resolves } from "./resolver.js";
import { hasScopedKeys, narrow, parseToken } from "./token.js";

const defaultPatienceMs = 10_000;
const maxRounds = 3;
const maxLeftovers = 1 << 16;
// This keeps a holder's silence under the second after which the sink may call a resolver.
const pulseIntervalMs = 300;
const withdrawnPatienceMs = 2000;
// The sink has a live root's attempt resolved after 10 s of silence, which may begin before the last tick.
const silenceMs = 9000;

/** Thrown by an act: the effect did not happen and cannot any more. A timeout or a 5xx status is no such case. */
export class NotDone extends Error {
  override readonly name = "NotDone";
}

/**
 * The UNAVAILABLE of a voidable attempt that was not done, and whose permit the sink had withdrawn by then, as for
 * a suspension or a revoke. The effect itself is not known to be at fault, and its holder had not fallen silent.
 */
export class Voided extends RootfenceError {}

/** Thrown by an act: the upstream has finished with the attempt, and nobody can tell whether it happened. */
export class ResultLost extends Error {
  override readonly name = "ResultLost";
}

export interface GuardedEffect extends Effect {
  /** A label for the ledger. A carrier with a scope needs it to match, as "METHOD /path" or "tool:NAME". */
  operation?: string;
  /** The request only reads. That counts if the service declares that reads have no effects. */
  read?: boolean;
  /** The service's resolver can stop the attempt. The default is whether runResolver was called on this guard. */
  voidable?: boolean;
  /** Names the place where the attempt can be voided, in at most 128 bytes. */
  voidScope?: string;
  /**
   * Other carriers' calls with this key and payload are other effects. By default they share upstreamKey,
   * and this one gets IN_PROGRESS while one of them has no answer.
   */
  distinct?: boolean;
}

/** Does the effect, at most once: it must not resend, and must send nothing once its promise has settled. */
// biome-ignore lint/suspicious/noConfusingVoidType: an act with no return statement must fit.
export type Act = (attempt: Attempt) => Result | void | Promise<Result | void>;

interface Admitted {
  permit: string;
  attemptId: string;
  declarations: Declarations;
  /** The sink checked the permit as it answered. */
  proceed: boolean;
}

/** Runs the effects of one external service. Get one from Client.guard, share it, and close it at the end. */
export class Guard {
  readonly #service: string;
  readonly #sink: Sink;
  readonly #patienceMs: number;
  readonly #holderPrefix: string;
  readonly #sweeping: Promise<void> | undefined;
  readonly #closing = new AbortController();
  readonly #containerMark = containerMark();
  readonly #leftovers = new Set<Promise<unknown>>();
  /** How many of those were given up, because the guard was closed. */
  #dropped = 0;
  #closed = false;
  #hasResolver = false;

  constructor(service: string, sink: Sink, patienceMs = defaultPatienceMs, lock?: Lock) {
    this.#service = service;
    this.#sink = sink;
    this.#patienceMs = patienceMs;
    this.#holderPrefix = lock?.holderPrefix ?? "";
    this.#sweeping = lock?.sweep(sink, service, this.#closing.signal);
  }

  /**
   * Admits the effect, checks its permit, calls `act` and settles. A replay gets the first receipt, and does not act.
   *
   * What `act` throws is the cause of the error, which is UNAVAILABLE for NotDone. Anything else but ResultLost gives
   * OUTCOME_UNKNOWN, and leaves the permit open. So does any returned value but a plain Result.
   */
  async run(effect: GuardedEffect, act: Act): Promise<Receipt> {
    const { key, operation = "", read = false, voidable = this.#hasResolver, voidScope = "" } = effect;
    const token = narrow(effect.token, this.#service);
    const { carrier } = parseToken(token);
    const payloadDigest = createHash("sha256").update(payloadOf(effect)).digest("base64");
    // A root that is older than scoped keys keeps the upstream keys that it has always had.
    const [distinct, shared] = hasScopedKeys(token) ? ["~c", "~s"] : ["", ""];
    // "~g" marks a guard's permit, which nobody who finds it in a list can settle as its holder.
    const mark = `${effect.distinct ? distinct : shared}~g`;
    const request = { token, key, payloadDigest, operation, read, voidable, voidScope, exclusive: !effect.distinct };
    const attempt = {
      carrier,
      key,
      operation,
      upstreamKey: upstreamKey(mark, this.#service, carrier, key, payloadDigest),
      voidScope,
    };
    for (let round = 0; round < maxRounds; round++) {
      const nonce = randomUUID().replaceAll("-", ""); // A holder has at most 128 bytes.
      const admitted = await this.#admit({
        ...request,
        holder: this.#holderPrefix + nonce + this.#containerMark + mark,
      });
      let receipt: Receipt | undefined;
      if ("permit" in admitted) {
        if (!admitted.proceed) receipt = await this.#check(admitted.permit);
        if (!receipt) return this.#act(admitted, { id: admitted.attemptId, ...attempt }, act, request);
      } else {
        receipt = admitted;
      }
      if (!freesKey(receipt.outcome)) return withResult({ ...receipt, replayed: true });
      // The permit ended unused. Only a new Admit tells why: a revoke, a stale view or a rebind.
    }
    throw new RootfenceError("UNAVAILABLE", `the sink withdrew ${maxRounds} permits before their use; try again`);
  }

  /**
   * Settles the service's due, voidable permits, up to 256 at once, until `stop`. Every process may run this.
   *
   * `resolves` says whether all attempts with a void scope pass the place where `resolve` voids them. Without it
   * an attempt may be another upstream's, so the outcomes "failed" and "unknown" decide nothing.
   */
  runResolver(resolve: Resolve, stop: AbortSignal, resolves?: Resolves): Promise<void> {
    if (resolves !== undefined && typeof resolves !== "function") {
      throw new TypeError('resolves must be a function, such as (scope) => scope === "mail"');
    }
    this.#hasResolver = true;
    return new Resolver(this.#sink, this.#service, resolve, resolves).run(stop);
  }

  /** Waits for what the sink still has to be told. Call it after the last run has ended. */
  async close(timeoutMs = defaultPatienceMs): Promise<void> {
    this.#closing.abort();
    // A short run must report its predecessor's permits too.
    const told = Promise.all([this.#sweeping, ...this.#leftovers]);
    await Promise.race([told, sleep(timeoutMs, undefined, { ref: false })]);
    this.#closed = true;
    const left = this.#leftovers.size + this.#dropped;
    if (left > 0) {
      const message = `the sink was not told about ${left} permits; a resolver must settle them`;
      throw new RootfenceError("OUTCOME_UNKNOWN", message);
    }
  }

  /** Asks until the holder is known to have a permit or not. Otherwise it gives up, so that no revoke waits for it. */
  async #admit(request: Json): Promise<Admitted | Receipt> {
    let lost = false;
    const ask = async () => {
      const reply = await this.#sink("Admit", request);
      if (reply.receipt) return readReceipt(reply);
      if (!reply.permit || !reply.attemptId) throw unreadable("permit");
      return {
        permit: String(reply.permit),
        attemptId: String(reply.attemptId),
        declarations: reply.declarations ?? {},
        proceed: reply.proceed === true,
      };
    };
    const again = (reason: string) => {
      lost ||= kindOf(reason) === "unknown" && reason !== "IN_PROGRESS";
      // Another node may take what one could not.
      return reason === "UNAVAILABLE" || (lost && isTransient(reason));
    };
    try {
      return await retry(ask, this.#patienceMs, again, { newWork: true });
    } catch (error) {
      const reason = reasonOf(error);
      if (!lost || reason === "REVOKED") throw error;
      // Even after a refusal, the copy that got no answer may be on its way.
      await this.#finishLater("Admit", { ...request, giveUp: true });
      if (reason === "IN_PROGRESS" || reason === "KEY_REUSED" || reason === "SUSPENDED") throw error;
      throw failure("OUTCOME_UNKNOWN", "the sink did not say whether it admitted the effect", error);
    }
  }

  /** Returns nothing to act. Otherwise it fails the unused permit, and returns its first settlement. */
  async #check(permit: string): Promise<Receipt | undefined> {
    let unanswered: unknown;
    try {
      // A stale view is an answer, and is not waited out with a permit in hand.
      const again = (reason: string) => isTransient(reason) && reason !== "STALE_VIEW";
      const answer = await retry(() => this.#sink("CheckPermit", { permit }), this.#patienceMs, again);
      if (answer.proceed === true) return undefined;
    } catch (error) {
      if (reasonOf(error) !== "STALE_VIEW") unanswered = error;
    }
    const receipt = await this.#settle(settlement(permit, "failed"), "an unused permit");
    if (unanswered && receipt.outcome === "failed") {
      throw failure("UNAVAILABLE", "the permit could not be checked, so it was not used", unanswered);
    }
    return receipt;
  }

  async #act(
    { permit, declarations }: Admitted,
    attempt: Attempt,
    act: Act,
    { read, voidable }: { read: boolean; voidable: boolean },
  ): Promise<Receipt> {
    let result: Result | undefined;
    let thrown: { error: unknown } | undefined;
    const stopPulse = this.#pulse(permit);
    try {
      result = (await act(attempt)) as Result | undefined;
    } catch (error) {
      thrown = { error };
    }
    const { fellSilent } = stopPulse();
    const staysOpen = `the upstream gave no certain answer, so attempt ${attempt.id} stays open`;
    if (result !== undefined && !isResult(result)) {
      // A stream may send at any time, so the sink is not told that the holder has stopped.
      const advice =
        "act returned a value that is no Result, and does not show that its effect has finished; " +
        "wait for the whole answer, and return { body, status } with the body as bytes or text";
      throw failure("OUTCOME_UNKNOWN", staysOpen, new TypeError(advice));
    }
    const slip = result && slipIn(result);
    if (slip) [result, thrown] = [undefined, { error: slip }];

    const seen = thrown ? observeError(thrown.error) : observeResult(result);
    let verdict = classify({ ...seen, read }, declarations);
    const kept = verdict.sameKey === "first_answer" ? result : { externalRef: result?.externalRef };
    const request = settlement(permit, verdict.outcome, kept, verdict.reliesOn || verdict.wouldEnd);
    // An act that has blocked this process has caused its own void.
    const mayBeVoided = voidable && thrown && verdict.outcome === "failed" && !fellSilent;
    const isVoided = mayBeVoided && (await this.#isWithdrawn(permit));
    const settled = this.#settle(request, `attempt ${attempt.id}`);
    if (verdict.holds && thrown) {
      await settled.catch(() => {});
      throw failure("OUTCOME_UNKNOWN", staysOpen, thrown.error);
    }
    // The first settlement wins, whoever made it.
    let receipt = await settled;
    if (verdict.reliesOn && receipt.outcome === "open") {
      // The declaration was withdrawn meanwhile. What the answer proves without any still holds.
      verdict = classify({ ...seen, read }, {});
      if (verdict.holds && thrown) throw failure("OUTCOME_UNKNOWN", staysOpen, thrown.error);
      if (!verdict.holds) {
        receipt = await this.#settle(settlement(permit, verdict.outcome, result), `attempt ${attempt.id}`);
      }
    }
    if ((verdict.outcome === "read" || receipt.outcome === "read") && thrown) {
      const what = `the read got no answer (${messageOf(thrown.error)})`;
      throw new RootfenceError(
        "OUTCOME_UNKNOWN",
        `${what}; it has no effects, so try again with a new key`,
        thrown.error,
      );
    }
    // A call with no effects has no result in its row if it failed, or if a suspension has ended its permit.
    if (receipt.outcome === "read" && receipt.result.length === 0) receipt.result = bodyOf(result);
    if (receipt.outcome !== "failed") return withResult(receipt);
    if (verdict.outcome !== "committed") {
      const cause = thrown ? thrown.error : new NotDone("the attempt is void");
      throw failure("UNAVAILABLE", "the upstream did not do the effect", cause, isVoided ? Voided : RootfenceError);
    }
    warn(`attempt ${attempt.id} acted after it was settled as failed; fix the resolver, which must void it`);
    throw new RootfenceError(
      "OUTCOME_UNKNOWN",
      `the upstream reports that it did attempt ${attempt.id}, which was already settled as failed; ` +
        "the same key may act twice, so look at the upstream before trying again",
    );
  }

  /** Asks once, and briefly, since a revoke may be waiting for the settlement that follows. */
  #isWithdrawn(permit: string): Promise<boolean> {
    const asked = this.#sink("CheckPermit", { permit }).then((answer) => answer.proceed !== true);
    return Promise.race([asked.catch(() => false), sleep(withdrawnPatienceMs, false, { ref: false })]);
  }

  /** Checks a slow act's permit again and again, which tells the sink that its holder is alive. */
  #pulse(permit: string): () => { fellSilent: boolean } {
    let [checking, fellSilent, lastTick] = [false, false, performance.now()];
    const tick = () => {
      fellSilent ||= performance.now() - lastTick >= silenceMs;
      lastTick = performance.now();
    };
    const timer = setInterval(async () => {
      tick();
      if (checking) return;
      checking = true;
      // The act has begun, so no answer can change anything.
      await this.#sink("CheckPermit", { permit }).catch(() => {});
      checking = false;
    }, pulseIntervalMs);
    return () => {
      clearInterval(timer);
      tick();
      return { fellSilent };
    };
  }

  /** The settlement outlives its caller: this process may be the only one that knows the outcome. */
  async #settle(request: Json, subject: string): Promise<Receipt> {
    try {
      return await retry(() => this.#sink("Settle", request).then(readReceipt), this.#patienceMs);
    } catch (error) {
      if (mayPass(reasonOf(error))) await this.#finishLater("Settle", request);
      throw failure("OUTCOME_UNKNOWN", `the sink did not confirm that ${subject} is ${request.outcome}`, error);
    }
  }

  /** Repeats a call in the background until it is answered. When too many wait, it slows its caller down. */
  async #finishLater(method: string, request: Json): Promise<void> {
    while (this.#leftovers.size >= maxLeftovers) await sleep(pulseIntervalMs);
    const again = (reason: string) => mayPass(reason) && !this.#closed;
    const call = retry(() => this.#sink(method, request), Infinity, again)
      .catch((error) => {
        if (mayPass(reasonOf(error))) this.#dropped++;
      })
      .finally(() => this.#leftovers.delete(call));
    this.#leftovers.add(call);
  }
}

/** Returns the part of a holder by which an attester can say that its container has exited. */
function containerMark(): string {
  const container = process.env.ROOTFENCE_CONTAINER ?? "";
  if (/^[\w.-]{0,64}$/.test(container)) return container && `(${container})`;
  const message = "ROOTFENCE_CONTAINER must have 1 to 64 letters, digits, dots, hyphens and underscores";
  throw new RootfenceError("INVALID", message);
}

/** A service's key may be revoked before its file has the new one. */
function mayPass(reason: string): boolean {
  return isTransient(reason) || reason === "UNAUTHENTICATED";
}

function observeError(error: unknown): Observation {
  if (error instanceof NotDone) return { kind: "not_sent" };
  return { kind: error instanceof ResultLost ? "final_failure" : "no_answer" };
}

/** Finds a Result that may be an answer's own JSON, such as a 202's `{}`, or whose status was read wrongly. */
function slipIn(result: Result): TypeError | undefined {
  const saysNothing = Object.values(result).every((value) => value === undefined || value === null);
  const hasBadStatus = "status" in result && !Number.isInteger(result.status);
  const hasBadReference = typeof (result.externalRef ?? "") !== "string";
  if (!saysNothing && !hasBadStatus && !hasBadReference) return undefined;
  return new TypeError(
    "act returned an object that does not say how the upstream answered; " +
      "return { body, status }, with the status as a number and any externalRef as text",
  );
}

function observeResult({ kind, status, headers }: Result = {}): Observation {
  return {
    kind: kind ?? (status === undefined ? "done" : kindOfAnswer(status, headers)),
    status: status ?? 0,
    headers,
  };
}

function failure(reason: string, what: string, cause: unknown, Class = RootfenceError): RootfenceError {
  return new Class(reason, `${what} (${messageOf(cause)}); try again with the same key`, cause);
}
