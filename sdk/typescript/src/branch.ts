// One carrier of a run, as its own process knows it. The services fence; this only spares work that they would refuse.
import { setTimeout as sleep } from "node:timers/promises";
import type { CarrierSpec, Client } from "./client.js";
import { messageOf, RootfenceError, reasonOf, warn } from "./errors.js";
import { authority, parseToken } from "./token.js";

const suspendedPollMs = 1000;

export type BranchSpec = Omit<CarrierSpec, "services"> & Partial<Pick<CarrierSpec, "services">>;

/** What the branches of one run or job share. */
export interface Tree {
  client: Client;
  /** The run's own carrier. Its parent is the caller's business. */
  top?: Branch;
  /** A job yields, so that its worker can serve other roots. */
  whenSuspended: "wait" | "yield";
  /** The refusal with which the job has yielded. */
  yielded?: RootfenceError;
}

export class Branch {
  readonly tree: Tree;
  /** It has answered, and may get another turn. A seal would refuse that, so it finishes with its parent. */
  betweenTurns = false;
  readonly #origin: string | { parent: Branch; spec: BranchSpec };
  readonly #tasks = new Map<string, Branch>();
  #token: string | undefined;
  #revoked: RootfenceError | undefined;
  #finishing: Promise<void> | undefined;

  /** The origin is a token that was given, or says how to spawn the carrier when it is first needed. */
  constructor(tree: Tree, origin: string | { parent: Branch; spec: BranchSpec }) {
    this.tree = tree;
    this.#origin = origin;
  }

  child(spec: BranchSpec): Branch {
    const child = this.#tasks.get(spec.name) ?? new Branch(this.tree, { parent: this, spec });
    if (spec.kind === "task") this.#tasks.set(spec.name, child);
    return child;
  }

  async token(signal?: AbortSignal): Promise<string> {
    if (typeof this.#origin === "string") return this.#origin;
    const { parent, spec } = this.#origin;
    this.#token ??= await parent.use(async (token) => {
      const services = spec.services ?? parseToken(token).audiences.filter((audience) => audience !== authority);
      if (services.length === 0) {
        throw new RootfenceError("INVALID", "a carrier needs services, and a root's own token names none; list them");
      }
      return (await this.tree.client.spawn(token, [{ ...spec, services }]))[0].token;
    }, signal);
    return this.#token;
  }

  /** The id of the given token's carrier, and then the names that lead to this one. */
  get path(): string[] {
    const origin = this.#origin;
    return typeof origin === "string" ? [parseToken(origin).carrier] : [...origin.parent.path, origin.spec.name];
  }

  /** The refusal that has ended this carrier's work, or an ancestor's. */
  get ended(): RootfenceError | undefined {
    return this.#revoked ?? (typeof this.#origin === "string" ? this.tree.yielded : this.#origin.parent.ended);
  }

  throwIfEnded(): void {
    if (this.ended) throw this.ended;
  }

  /** Makes a call with the token, and repeats it while the root is suspended. */
  async use<T>(call: (token: string) => Promise<T>, signal?: AbortSignal): Promise<T> {
    for (;;) {
      this.throwIfEnded();
      signal?.throwIfAborted();
      const token = await this.token(signal);
      try {
        return await call(token);
      } catch (error) {
        if (!(error instanceof RootfenceError)) throw error;
        if (error.reason === "REVOKED") await this.#end(token, error, signal);
        // After an attempt that had no answer, the client reports the suspension as the cause.
        const refusal = error.cause instanceof RootfenceError ? error.cause : error;
        if (refusal.reason !== "SUSPENDED") throw error;
        if (this.tree.whenSuspended === "yield") this.tree.yielded = refusal;
        else await sleep((suspendedPollMs * (1 + Math.random())) / 2, undefined, { signal });
      }
    }
  }

  /** Runs the carrier's whole work. Frameworks wrap or swallow errors, so its end is reported here. */
  async complete<T>(body: () => T | PromiseLike<T>): Promise<T> {
    let result: T;
    try {
      await this.token();
      result = await body();
    } catch (error) {
      throw this.ended ?? error;
    }
    this.throwIfEnded();
    // An agent that has not finished may be waiting for a person's approval, and then the work goes on later.
    const over = [...this.#tasks.values()].every((task) => task.#finishing || task.ended || task.betweenTurns);
    await (over ? this.finish() : this.#tasksFinishes());
    return result;
  }

  /** It never fails: the work is done, and must not be repeated for want of a mark. */
  finish(): Promise<void> {
    const mark = (token: string) => this.tree.client.finishCarrier(token);
    this.#finishing ??= (async () => {
      for (const task of this.#tasks.values()) if (task.betweenTurns) void task.finish();
      await this.#tasksFinishes();
      try {
        await (this.tree.whenSuspended === "wait" ? this.use(mark) : mark(await this.token()));
      } catch (error) {
        if (!this.ended && reasonOf(error) !== "SUSPENDED") warn(`a finish was not recorded: ${messageOf(error)}`);
      }
    })();
    return this.#finishing;
  }

  async #tasksFinishes(): Promise<void> {
    await Promise.all([...this.#tasks.values()].map((task) => task.#finishing ?? task.#tasksFinishes()));
  }

  /** A refusal does not say whether the parent is revoked too. The spawn of a new name does, and needs no key. */
  async #end(token: string, refusal: RootfenceError, signal?: AbortSignal): Promise<void> {
    if (typeof this.#origin !== "string" && this !== this.tree.top) {
      const probe = this.#origin.parent.child({ name: `outlived ${parseToken(token).ordinal}`, kind: "call" });
      await probe.token(signal).then(
        () => probe.finish(),
        () => {},
      );
    }
    this.#revoked = refusal;
  }
}
