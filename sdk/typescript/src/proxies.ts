// Sends a request to a protected API, and turns the proxy's own refusals into errors.
import { request as httpRequest } from "node:http";
import { request as httpsRequest } from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { isReadMethod } from "./classify.js";
import { persist } from "./client.js";
import { messageOf, RootfenceError } from "./errors.js";
import { proxyOriginOf } from "./node.js";
import { afterRedirect, protectedFetch } from "./protected.js";
import { quote } from "./token.js";

export const keyHeader = "Idempotency-Key";
export const keyHeaders = [keyHeader, `X-${keyHeader}`];
// A request waits this long before its proxy is pinged, and the proxy has as long to answer.
const pingMs = 3000;
const unsentCodes = ["ECONNREFUSED", "ENOTFOUND", "EAI_AGAIN", "UND_ERR_CONNECT_TIMEOUT"];
// Node.js checks a certificate before it lets a request be written, and gives these codes only then.
const untrustedCodes = [
  "CERT_HAS_EXPIRED",
  "CERT_NOT_YET_VALID",
  "CERT_REJECTED",
  "CERT_REVOKED",
  "CERT_SIGNATURE_FAILURE",
  "CERT_UNTRUSTED",
  "DEPTH_ZERO_SELF_SIGNED_CERT",
  "ERR_TLS_CERT_ALTNAME_INVALID",
  "INVALID_CA",
  "INVALID_PURPOSE",
  "SELF_SIGNED_CERT_IN_CHAIN",
  "UNABLE_TO_GET_ISSUER_CERT",
  "UNABLE_TO_GET_ISSUER_CERT_LOCALLY",
  "UNABLE_TO_VERIFY_LEAF_SIGNATURE",
];

/** The proxies of one service. Requests stay with one until it fails or falls silent. */
export class Proxies {
  readonly #service: string;
  readonly #origins: string[];
  #chosen: number;

  constructor(service: string, urls: string | readonly string[]) {
    this.#service = service;
    this.#origins = [urls].flat().map(proxyOriginOf);
    if (this.#origins.length === 0) throw noProxy(service);
    this.#chosen = Math.floor(Math.random() * this.#origins.length);
  }

  /** Takes a path, or a URL at one of the proxies. */
  urlOf(target: string | URL): URL {
    const url = new URL(target, this.#origins[0]);
    if (this.#origins.includes(url.origin)) return url;
    throw new RootfenceError("INVALID", `the URL is not at a proxy of ${quote(this.#service)}; give a path`);
  }

  /** The body must be one that can be sent again. */
  async send(token: string, url: URL, init: RequestInit & { method: string; headers: Headers }): Promise<Response> {
    const fetch = protectedFetch(token, this.#service, ...this.#origins);
    const attempt = async () => {
      const chosen = this.#chosen;
      const watch = this.#origins.length > 1 ? this.#watch(chosen) : undefined;
      const signal =
        init.signal && watch ? AbortSignal.any([init.signal, watch.silent]) : (init.signal ?? watch?.silent);
      try {
        const response = await fetch(this.#origins[chosen] + url.pathname + url.search, { ...init, signal });
        if (response.body) signalsOf.set(response.body, [init.signal, signal]);
        return await unlessRefused(response, init.method);
      } catch (error) {
        const known = error instanceof RootfenceError;
        if (!known || error.kind !== "final") this.#chosen = (chosen + 1) % this.#origins.length;
        if (init.signal?.aborted) return undefined;
        if (known) throw error;
        throw failureOf(error);
      } finally {
        watch?.end();
      }
    };
    const response = await persist(attempt, {}, { newWork: true, hasKey: hasKey(init.headers) });
    if (!response) throw init.signal?.reason;
    return response;
  }

  /** Gives a signal that ends if the proxy falls silent. A call that is answered soon pays only for a timer. */
  #watch(chosen: number): { silent: AbortSignal; end: () => void } {
    const silent = new AbortController();
    let answered: AbortController | undefined;
    const timer = setTimeout(() => {
      answered = new AbortController();
      this.#untilSilent(chosen, answered.signal).then(
        () => silent.abort(new Error("the proxy is silent, and another one answers")),
        () => {},
      );
    }, pingMs);
    const end = () => {
      clearTimeout(timer);
      answered?.abort();
    };
    return { silent: silent.signal, end };
  }

  /** An API may take minutes, but a proxy that runs answers a ping at once. It rejects once the signal has ended. */
  async #untilSilent(chosen: number, signal: AbortSignal): Promise<void> {
    const origin = this.#origins[chosen] as string;
    const others = this.#origins.filter((other) => other !== origin);
    for (; ; await sleep(pingMs, undefined, { signal })) {
      let isSilent = true;
      const round = new AbortController();
      const heard = () => {
        isSilent = false;
      };
      ping(origin, round.signal).then(heard, heard);
      try {
        await sleep(pingMs, undefined, { signal });
        if (!isSilent) continue;
        const pings = Promise.any(others.map((other) => ping(other, round.signal))).catch(() => false);
        if ((await Promise.race([pings, sleep(pingMs, false, { signal })])) && isSilent) return;
      } finally {
        round.abort();
      }
    }
  }
}

/** AbortSignal.any holds its sources weakly, and a timeout that is collected would never end the body's reading. */
const signalsOf = new WeakMap<object, unknown>();

/** A server answers OPTIONS * by itself, so the API never sees it. */
function ping(origin: string, signal: AbortSignal): Promise<true> {
  const request = origin.startsWith("https:") ? httpsRequest : httpRequest;
  return new Promise((resolve, reject) => {
    request(origin, { method: "OPTIONS", path: "*", agent: false, signal }, (answer) => {
      answer.resume();
      resolve(true);
    })
      .on("error", reject)
      .end();
  });
}

/** It is UNAVAILABLE only if no connection was made. Fetch says just "fetch failed", and leaves the rest to its cause. */
function failureOf(error: unknown): RootfenceError {
  const cause = error instanceof Error && error.cause instanceof Error ? error.cause : error;
  const code = (cause as { code?: string } | undefined)?.code ?? "";
  const what = messageOf(cause) || code;
  const isUntrusted = untrustedCodes.includes(code);
  if (afterRedirect.has(error as Error) || !(isUntrusted || unsentCodes.includes(code))) {
    return new RootfenceError("OUTCOME_UNKNOWN", `no proxy answered: ${what}`, error);
  }
  const next = isUntrusted ? "check the URL, and name the CA's file in NODE_EXTRA_CA_CERTS" : "check the URL";
  return new RootfenceError("UNAVAILABLE", `no proxy could be reached (${what}); ${next}`, error);
}

export function hasKey(headers: Headers): boolean {
  return keyHeaders.some((name) => headers.has(name));
}

export function noProxy(service: string): RootfenceError {
  return new RootfenceError("INVALID", `the service ${quote(service)} has no proxy; name it in the option proxies`);
}

async function unlessRefused(response: Response, method: string): Promise<Response> {
  const reason = response.headers.get("Rootfence-Reason");
  if (!reason) return response;
  const problem = (await response.json().catch(() => null)) as { detail?: string } | null;
  const refusal = new RootfenceError(reason, problem?.detail ?? `the proxy answered ${response.status}`);
  if (!afterRedirect.has(response) || isReadMethod(method)) throw refusal;
  const message = `the API got the write, and the request to which it redirected got ${refusal.message}`;
  throw new RootfenceError(refusal.kind === "final" ? "ANSWER_UNAVAILABLE" : "OUTCOME_UNKNOWN", message, refusal);
}
