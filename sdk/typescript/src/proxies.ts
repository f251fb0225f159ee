// Sends a request to a protected API, and turns the proxy's own refusals into errors.
import { persist } from "./client.js";
import { messageOf, RootfenceError } from "./errors.js";
import { originOf } from "./node.js";
import { protectedFetch } from "./protected.js";
import { quote } from "./token.js";

/** The proxies of one service. Requests stay with one until it fails. */
export class Proxies {
  readonly #service: string;
  readonly #origins: string[];
  #chosen: number;

  constructor(service: string, urls: string | readonly string[]) {
    this.#service = service;
    this.#origins = [urls].flat().map(originOf);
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
  async send(token: string, url: URL, init: RequestInit): Promise<Response> {
    const fetch = protectedFetch(token, this.#service, ...this.#origins);
    const attempt = async () => {
      const chosen = this.#chosen;
      try {
        return await unlessRefused(await fetch(this.#origins[chosen] + url.pathname + url.search, init));
      } catch (error) {
        if (init.signal?.aborted) return undefined;
        const known = error instanceof RootfenceError;
        if (!known || error.kind !== "final") this.#chosen = (chosen + 1) % this.#origins.length;
        throw known ? error : new RootfenceError("OUTCOME_UNKNOWN", `no proxy answered: ${messageOf(error)}`, error);
      }
    };
    const response = await persist(attempt, {}, { newWork: true });
    if (!response) throw init.signal?.reason;
    return response;
  }
}

export function noProxy(service: string): RootfenceError {
  return new RootfenceError("INVALID", `the service ${quote(service)} has no proxy; name it in the option proxies`);
}

async function unlessRefused(response: Response): Promise<Response> {
  const reason = response.headers.get("Rootfence-Reason");
  if (!reason) return response;
  const problem = (await response.json().catch(() => null)) as { detail?: string } | null;
  throw new RootfenceError(reason, problem?.detail ?? `the proxy answered ${response.status}`);
}
