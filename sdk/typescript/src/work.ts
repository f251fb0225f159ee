// The work of a run, an agent, a tool call or a job, and the calls that it makes.
import { ambient } from "./ambient.js";
import { contentOf, watched } from "./bodies.js";
import { Branch } from "./branch.js";
import { isReadMethod } from "./classify.js";
import type { CarrierSpec } from "./client.js";
import { RootfenceError } from "./errors.js";
import { payloadOf, type Receipt } from "./messages.js";
import { digest, Order, Places, type Write } from "./places.js";
import { afterRedirect } from "./protected.js";
import { hasKey, keyHeader, keyHeaders, noProxy, type Proxies } from "./proxies.js";
import type { Seals } from "./seals.js";
import { parseToken, protectedHeaders } from "./token.js";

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

/** Whether an answer settles its write, and if so whether an earlier call made the effect. */
type Verdict = "unsettled" | "replayed" | "new";

/** One attempt at one step of a carrier. */
export class Work {
  /** For adapters. */
  readonly places: Places;
  /** For adapters: its input may have changed, so a write that differs from an earlier attempt's is new. */
  isEdited = false;
  /** For adapters: the step and the delegates that lead to it from a framework's task. */
  scope: string[] = [];
  readonly #settings: Settings;
  readonly #branch: Branch;
  #check: Work | undefined;
  #divergence: RootfenceError | undefined;

  constructor(settings: Settings, branch: Branch, places = new Places()) {
    this.#settings = settings;
    this.#branch = branch;
    this.places = places;
  }

  /** Calls a protected HTTP API, and returns the API's own answer. The proxy's refusals are thrown. */
  async fetch(service: string, path: string | URL, init: RequestInit & EffectOptions = {}): Promise<Response> {
    const proxies = this.#settings.proxies.get(service);
    if (!proxies) throw noProxy(service);
    const url = proxies.urlOf(path);
    const request = new Request(url, init);
    // The options may be a Request, whose fields a spread does not copy.
    const { method, headers, redirect } = request;
    for (const name of keyHeaders) if (headers.get(name) === "") headers.delete(name);
    const read = request.body ? request.arrayBuffer() : Promise.resolve(null);
    const send = async (key?: string) => {
      const body = await read;
      return this.#branch.use((token) => {
        if (key !== undefined) headers.set(keyHeader, protectedHeaders(token, service, key)[keyHeader] as string);
        return proxies.send(token, url, { ...init, method, headers, body, redirect, signal: init.signal });
      }, init.signal ?? undefined);
    };
    if (!isReadMethod(method)) this.places.onUse?.("write");
    const key = init.key ?? undefined;
    if (key !== undefined || hasKey(headers) || isReadMethod(method)) return send(key);
    const content = read.then((body) => contentOf(body ? new Uint8Array(body) : "", headers.get("Content-Type")));
    const { answer, giveBack } = await this.#keyed(
      { service, target: digest(service, method, url.pathname, url.search), content },
      send,
      verdictOfResponse,
    );
    return verdictOfResponse(answer) === "unsettled" ? answer : watched(answer, giveBack);
  }

  /** Makes an effect at a service that takes `Client.commit`. */
  async commit(service: string, payload: Uint8Array | string, { key, signal }: EffectOptions = {}): Promise<Receipt> {
    const send = (key: string) =>
      this.#branch.use(
        (token) => this.#branch.tree.client.commit(service, { token, key, payload }),
        signal ?? undefined,
      );
    this.places.onUse?.("write");
    if (key !== undefined && key !== null) return send(key);
    const content = Promise.resolve(contentOf(payloadOf({ payload })));
    return (await this.#keyed({ service, target: service, content }, send, verdictOfReceipt)).answer;
  }

  /** Lends the token to any other call, such as a guard's. The call is repeated while it throws SUSPENDED. */
  use<T>(call: (token: string) => Promise<T>, signal?: AbortSignal | null): Promise<T> {
    this.places.onUse?.("write");
    return this.#branch.use(call, signal ?? undefined, { lent: true });
  }

  /** Runs a part of the work under a new carrier. */
  delegate<T>(name: string, body: () => T | PromiseLike<T>, { services, allow }: Narrowing = {}): Promise<T> {
    const ordinal = this.places.ordinal(name);
    const branch = this.#branch.child({ services, allow, name: this.places.name(name, ordinal), kind: "task" });
    const work = this.#derived(branch);
    work.scope = [...this.scope, `${name} ${ordinal}`];
    work.places.follow(this.places, name);
    return branch.complete(() => work.run(body)).finally(() => work.places.handOver(branch.path));
  }

  // The rest is for adapters.

  /** Returns the work of an agent that this work has started. Without an id, each call means another agent. */
  agent(name: string, id?: string | number, signal?: AbortSignal): Work {
    const branch = this.#branch.child({ name: this.places.name(name, id), kind: "task" });
    branch.signal = signal ?? this.#branch.signal;
    return this.#derived(branch);
  }

  /**
   * Returns this work as one whose model a retry asks anew from the same `start`, so that its tool calls get other ids.
   * In a job its steps then number their writes together. A retry's write meets the first attempt's at its place.
   */
  unsaved(...start: (string | number)[]): Work {
    const { tree, orders } = this.#branch;
    if (tree.top || this.places.shared) return this;
    const id = digest(this.places.step, "unsaved", ...start);
    const order = orders.get(id) ?? new Order(id);
    orders.set(id, order);
    return this.#derived(this.#branch, new Places(this.places.step, order));
  }

  /** Comes before each call of the model. It spawns the agent's carrier, and throws if that is known to be revoked. */
  async beforeModel(): Promise<void> {
    this.#branch.betweenTurns = false;
    await this.#branch.check();
    // A job that began again would ask the model anew, and its calls would get other keys.
    this.#branch.tree.whenSuspended = "wait";
  }

  /** Returns the work of one tool call or node. It throws if the carrier is known to be revoked. */
  step(...ids: (string | number)[]): Work {
    this.#branch.throwIfEnded();
    return this.uncheckedStep(...ids);
  }

  uncheckedStep(...ids: (string | number)[]): Work {
    // A node that began again might ask a model anew.
    this.#branch.tree.whenSuspended = "wait";
    return this.part(...ids);
  }

  /** Returns a part of this work that has keys of its own. */
  part(...ids: (string | number)[]): Work {
    return this.#derived(this.#branch, new Places(digest(this.places.step, ...ids), this.places.shared));
  }

  /** Returns this step as a check that an approval may run again. Its carriers are marked finished at `endCheck`. */
  asCheck(): Work {
    this.#check = this;
    return this;
  }

  /** Says that this check has asked for no approval. */
  async endCheck(): Promise<void> {
    if (this.#branch.tree.top) await this.#branch.markStartedBy(this);
  }

  /** Spawns a job's carrier, and returns its token in the encrypted form that `Runs.runJob` takes. */
  async job(name: string, id?: string): Promise<string> {
    const spec = {
      name: id === undefined ? this.places.name(name) : this.places.jobName(name, id),
      kind: "job",
    } as const;
    const token = await this.#branch.child(spec).token();
    // A job that began again would queue its jobs again, at each beginning.
    this.#branch.tree.whenSuspended = "wait";
    return this.#settings.seals.seal(token, this.isEdited);
  }

  /** Returns letters and digits that stand for the carrier of a job's encrypted token. */
  carrierOfJob(sealed: string): string {
    const { cluster, carrier } = parseToken(this.#settings.seals.open(sealed));
    return digest(cluster, carrier);
  }

  /** Finishes the carrier of a job that its queue has dropped. A retry may queue it, so the mark is held back. */
  dropJob(sealed: string): Promise<void> {
    return new Branch(this.#branch.tree, this.#settings.seals.open(sealed)).holdBack();
  }

  /** Says whether a graph's thread can go on later. A run is not finished meanwhile, but a job never comes back. */
  setResumable(thread: string, resumable: boolean): void {
    if (resumable && this.#branch.tree.top) this.#branch.resumable.add(thread);
    else this.#branch.resumable.delete(thread);
  }

  /** Makes this the current work of `body`. */
  run<T>(body: () => T): T {
    return ambient.run(() => this, body);
  }

  /** Makes this the current work of the calling function from here on, for a hook that cannot wrap anything. */
  enter(): void {
    ambient.enterWith(() => this);
  }

  throwIfEnded(): void {
    this.#branch.throwIfEnded();
  }

  /** Takes the place of `finish` for an agent whose carrier may get another turn. */
  endTurn(): void {
    this.#branch.betweenTurns = true;
    this.#branch.signal = undefined;
  }

  /** Finishes an agent after `endTurn`, unless it has begun another turn. */
  async endTurns(signal?: AbortSignal): Promise<void> {
    if (!this.#branch.betweenTurns || signal?.aborted) return;
    this.#branch.signal = signal;
    await this.finish();
  }

  finish(): Promise<void> {
    return this.#branch.finish();
  }

  #derived(branch: Branch, places?: Places): Work {
    const work = new Work(this.#settings, branch, places);
    work.isEdited = this.isEdited;
    work.scope = this.scope;
    work.#check = this.#check;
    if (branch !== this.#branch) branch.startedBy = this.#check;
    work.places.onUse = this.places.onUse;
    return work;
  }

  /** Sends a write with its derived key. After `giveBack`, the next equal write gets that key. */
  #keyed<T>(
    write: Write,
    send: (key: string) => Promise<T>,
    verdictOf: (answer: T) => Verdict,
  ): Promise<{ answer: T; giveBack: () => void }> {
    const { tree, path } = this.#branch;
    const ready = Promise.all([this.places.take(write), write.content]);
    ready.catch(() => {}); // The caller hears of an unreadable body in its turn.
    let hasMoved = false;
    const attempt = async () => {
      const [number, content] = await ready;
      if (this.#divergence) throw this.#divergence;
      const ownKey = this.places.keyOfWrite(path, digest(write.target, content), number);
      const sendAt = (place: number) => {
        hasMoved = place !== number;
        return send(hasMoved ? this.places.key(path, place) : ownKey);
      };
      const giveBack = () => this.places.giveBack(write.target, content, number);
      try {
        const answer = await (this.isEdited
          ? this.places.search(write.service, digest(write.target, content), number, sendAt)
          : sendAt(number));
        if (verdictOf(answer) === "unsettled") giveBack();
        return { answer, giveBack };
      } catch (error) {
        giveBack();
        if (error instanceof RootfenceError && error.reason === "KEY_REUSED") {
          // Later writes may have moved to free places, where they would act a second time.
          const message = "this retry's writes differ from an earlier attempt's; give each write a key of your own";
          this.#divergence = new RootfenceError("KEY_REUSED", message, error);
          if (!tree.top) tree.halted = this.#divergence;
        }
        throw error;
      }
    };
    // A model that is asked anew may move a write, which must not be out before that refusal comes.
    // Any attempt may be a retry: a job that its parent adds again bears no trace of its first copy.
    // An edit may move one to a free place, which the writes before it must fill first.
    if (!this.isEdited && !this.places.shared) return attempt();
    return this.places.inTurn(write.service, attempt, ({ answer }) => !hasMoved && verdictOf(answer) === "new");
  }
}

function verdictOfResponse(answer: Response): Verdict {
  const isRefused = answer.headers.get("Rootfence-Outcome") === "refused" && !afterRedirect.has(answer);
  if (answer.status >= 400 && !isRefused) return "unsettled";
  // The answer at the end of a redirect does not say whether the write before it was a replay.
  return answer.headers.has("Rootfence-Replayed") || afterRedirect.has(answer) ? "replayed" : "new";
}

function verdictOfReceipt({ outcome, replayed }: Receipt): Verdict {
  if (!["committed", "declined", "refused", "read"].includes(outcome)) return "unsettled";
  return replayed ? "replayed" : "new";
}
