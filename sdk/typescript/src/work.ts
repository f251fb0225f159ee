// The work that is under way in this asynchronous context: a run, an agent, a tool call or a job.
// Names and keys come only from ids that a retry has too, and from the order of the calls.
import { AsyncLocalStorage } from "node:async_hooks";
import { createHash } from "node:crypto";
import type { Branch } from "./branch.js";
import { isReadMethod } from "./classify.js";
import type { CarrierSpec } from "./client.js";
import { RootfenceError } from "./errors.js";
import type { Receipt } from "./messages.js";
import { noProxy, type Proxies } from "./proxies.js";
import type { Seals } from "./seals.js";
import { protectedHeaders } from "./token.js";

/** By default a carrier has its parent's services and scope. */
export type Narrowing = Partial<Pick<CarrierSpec, "services" | "allow">>;

export interface EffectOptions {
  /** In place of the derived key. Give one if a retry may make its calls in another order, or leave some out. */
  key?: string;
  /** It also ends the wait for a suspension. */
  signal?: AbortSignal | null;
}

export interface Settings {
  proxies: Map<string, Proxies>;
  seals: Seals;
}

const storage = new AsyncLocalStorage<Work>();

/** Returns the work that called this code. */
export function current(): Work {
  const work = storage.getStore();
  if (work) return work;
  throw new RootfenceError("INVALID", "no run is under way here; call this inside runs.run, or in a fenced job");
}

export class Work {
  readonly #settings: Settings;
  readonly #branch: Branch;
  readonly #id: string;
  readonly #counts = new Map<string, number>();
  /** By request, the keys whose calls have failed or had no answer. The same request again must have the same key. */
  readonly #unsettled = new Map<string, string[]>();

  /** The id tells the steps of one carrier apart. */
  constructor(settings: Settings, branch: Branch, id = "") {
    this.#settings = settings;
    this.#branch = branch;
    this.#id = id;
  }

  /** Calls a protected HTTP API, and returns the API's own answer. The proxy's refusals are thrown. */
  async fetch(service: string, path: string | URL, init: RequestInit & EffectOptions = {}): Promise<Response> {
    const proxies = this.#settings.proxies.get(service);
    if (!proxies) throw noProxy(service);
    const url = proxies.urlOf(path);
    const request = new Request(url, init);
    const { method, headers } = request;
    const send = async (key?: string) => {
      const body = request.body && (await request.arrayBuffer());
      return this.use((token) => {
        if (key !== undefined) headers.set(keyHeader, protectedHeaders(token, service, key)[keyHeader] as string);
        return proxies.send(token, url, { ...init, headers, body });
      }, init.signal);
    };
    const hasKey = init.key !== undefined || headers.has(keyHeader) || headers.has(`X-${keyHeader}`);
    if (hasKey || isReadMethod(method)) return send(init.key);
    const isSettled = ({ status, headers }: Response) => status < 400 || headers.get("Rootfence-Outcome") === "refused";
    return this.#keyed(service, digest(service, method, url.href, spelling(init.body)), send, isSettled);
  }

  /** Makes an effect at a service that takes `Client.commit`. */
  async commit(service: string, payload: Uint8Array | string, { key, signal }: EffectOptions = {}): Promise<Receipt> {
    const send = (key: string) =>
      this.use((token) => this.#branch.tree.client.commit(service, { token, key, payload }), signal);
    if (key !== undefined) return send(key);
    return this.#keyed(service, digest(service, spelling(payload)), send, ({ outcome }) =>
      ["committed", "declined", "refused", "read"].includes(outcome),
    );
  }

  /** Lends the token to any other call, such as a guard's. The call is repeated while it throws SUSPENDED. */
  use<T>(call: (token: string) => Promise<T>, signal?: AbortSignal | null): Promise<T> {
    return this.#branch.use(call, signal ?? undefined);
  }

  /** Runs a part of the work under a new carrier. */
  delegate<T>(name: string, body: () => T | PromiseLike<T>, { services, allow }: Narrowing = {}): Promise<T> {
    const branch = this.#branch.child({ services, allow, name: this.#name(name), kind: "task" });
    return branch.complete(() => new Work(this.#settings, branch).run(body));
  }

  // The rest is for adapters.

  /** Returns the work of an agent that this work has started. Without an id, each call means another agent. */
  agent(name: string, id?: string): Work {
    return new Work(this.#settings, this.#branch.child({ name: this.#name(name, id), kind: "task" }));
  }

  /** Comes before each call of the model. It spawns the agent's carrier, and throws if that is known to be revoked. */
  async beforeModel(): Promise<void> {
    this.#branch.betweenTurns = false;
    await this.use(async () => {});
    // A job that began again would ask the model anew, and its calls would get other keys.
    this.#branch.tree.whenSuspended = "wait";
  }

  /** Returns the work of one tool call or node. It throws if the carrier is known to be revoked. */
  step(...ids: (string | number)[]): Work {
    this.#branch.throwIfEnded();
    // A graph that began again would give its tasks other ids.
    this.#branch.tree.whenSuspended = "wait";
    return new Work(this.#settings, this.#branch, digest(this.#id, ...ids));
  }

  /** Spawns a job's carrier, and returns its token in the encrypted form that `Runs.runJob` takes. */
  async job(name: string, id?: string): Promise<string> {
    return this.#settings.seals.seal(await this.#branch.child({ name: this.#name(name, id), kind: "job" }).token());
  }

  /** Makes this the current work of `body`. */
  run<T>(body: () => T): T {
    return storage.run(this, body);
  }

  /** Makes this the current work of the calling function from here on, for a hook that cannot wrap anything. */
  enter(): void {
    storage.enterWith(this);
  }

  throwIfEnded(): void {
    this.#branch.throwIfEnded();
  }

  /** Takes the place of `finish` for an agent whose carrier may get another turn. */
  endTurn(): void {
    this.#branch.betweenTurns = true;
  }

  finish(): Promise<void> {
    return this.#branch.finish();
  }

  /** It takes the key before its first await, so calls that run side by side are numbered as they were made. */
  async #keyed<T>(
    service: string,
    request: string,
    send: (key: string) => Promise<T>,
    isSettled: (answer: T) => boolean,
  ): Promise<T> {
    const key = this.#unsettled.get(request)?.shift() ?? this.#newKey(service);
    let settled = false;
    try {
      const answer = await send(key);
      settled = isSettled(answer);
      return answer;
    } finally {
      if (!settled) this.#unsettled.set(request, [...(this.#unsettled.get(request) ?? []), key]);
    }
  }

  /** An API gets one key for siblings that send the same key and request, so the carrier's path is a part. */
  #newKey(service: string): string {
    return digest(...this.#branch.path, this.#id, this.#count(`key ${service}`));
  }

  #name(name: string, id?: string): string {
    const which = id ?? this.#count(`name ${name}`);
    return `${name.replace(/[^ -~]/g, "?").slice(0, 100)} ${digest(this.#id, name, which).slice(0, 12)}`;
  }

  #count(what: string): number {
    const count = (this.#counts.get(what) ?? 0) + 1;
    this.#counts.set(what, count);
    return count;
  }
}

const keyHeader = "Idempotency-Key";

function digest(...parts: (string | number)[]): string {
  return createHash("sha256").update(JSON.stringify(parts)).digest("hex").slice(0, 32);
}

/** Spells a body as far as that needs no wait. Forms and streams are told apart only by the proxy, as KEY_REUSED. */
function spelling(body: unknown): string {
  if (ArrayBuffer.isView(body)) return Buffer.from(body.buffer, body.byteOffset, body.byteLength).toString("base64");
  return body instanceof ArrayBuffer ? Buffer.from(body).toString("base64") : String(body);
}
