// One carrier of a run, as its own process knows it. The services fence; this only spares work that they would refuse.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import type { CarrierSpec, Client } from "./client.js";
import { messageOf, RootfenceError, reasonOf, warn } from "./errors.js";
import type { Order } from "./places.js";
import { authority, parseToken } from "./token.js";

const suspendedPollMs = 1000;
// A job that held back every finish could fill its root.
export const maxHeldBack = 300;

export type BranchSpec = Omit<CarrierSpec, "services"> & Partial<Pick<CarrierSpec, "services">>;

/** What the branches of one run or job share. */
export interface Tree {
  client: Client;
  /** The run's own carrier, whose parent is the caller's business. A job has none. */
  top?: Branch;
  /** A job yields, so that its worker can serve other roots. */
  whenSuspended: "wait" | "yield";
  /** The refusal that has ended this attempt at a job. */
  halted?: RootfenceError;
  /** Finished carriers, oldest first. A retry needs them, so no seal may take them yet. */
  heldBack: Set<Branch>;
}

export class Branch {
  readonly tree: Tree;
  /** It has answered, and may get another turn. A seal would refuse that, so it finishes with its parent. */
  betweenTurns = false;
  /** The check that has started it. An approval runs that check again, so no seal may take it yet. */
  startedBy: object | undefined;
  /** The signal of the framework's call, which ends the waits of this carrier and its descendants. */
  signal: AbortSignal | undefined;
  /** The threads of graphs that have stopped before their end. */
  readonly resumable = new Set<string>();
  /** The orders that its steps share. */
  readonly orders = new Map<string, Order>();
  readonly #origin: string | { parent: Branch; spec: BranchSpec };
  readonly #tasks = new Map<string, Branch>();
  #token: string | undefined;
  #revoked: RootfenceError | undefined;
  #finishing: Promise<void> | undefined;
  /** Whether a call that would have met a revoke has been made since the last `check`. The spawn is one. */
  #hasCalled = true;

  /** The origin is a token that was given, or says how to spawn the carrier when it is first needed. */
  constructor(tree: Tree, origin: string | { parent: Branch; spec: BranchSpec }) {
    this.tree = tree;
    this.#origin = origin;
  }

  child(spec: BranchSpec): Branch {
    const child = this.#tasks.get(spec.name) ?? new Branch(this.tree, { parent: this, spec });
    child.signal ??= this.signal;
    if (spec.kind === "task") this.#tasks.set(spec.name, child);
    return child;
  }

  async token(signal?: AbortSignal): Promise<string> {
    if (typeof this.#origin === "string") return this.#origin;
    const { parent, spec } = this.#origin;
    this.#token ??= await parent.use(
      async (token) => {
        const services = spec.services ?? parseToken(token).audiences.filter((audience) => audience !== authority);
        if (services.length === 0) {
          throw new RootfenceError("INVALID", "a carrier needs services, and a root's own token names none; list them");
        }
        return (await this.tree.client.spawn(token, [{ ...spec, services }]))[0].token;
      },
      either(signal, this.signal),
    );
    return this.#token;
  }

  /** The id of the given token's carrier, and then the names that lead to this one. */
  get path(): string[] {
    const origin = this.#origin;
    return typeof origin === "string" ? [parseToken(origin).carrier] : [...origin.parent.path, origin.spec.name];
  }

  /** The refusal that has ended this carrier's work. Once it exists it may be rebound, and outlive its parent. */
  get ended(): RootfenceError | undefined {
    if (this.#token || typeof this.#origin === "string") return this.#revoked ?? this.tree.halted;
    return this.#origin.parent.ended;
  }

  throwIfEnded(): void {
    if (this.ended) throw this.ended;
  }

  /** Makes a call with the token, and repeats it while the root is suspended. A `lent` call may use other tokens too. */
  async use<T>(call: (token: string) => Promise<T>, signal?: AbortSignal, { lent = false } = {}): Promise<T> {
    for (;;) {
      this.throwIfEnded();
      signal?.throwIfAborted();
      const token = await this.token(signal);
      try {
        const answer = await call(token);
        this.#hasCalled = true;
        return answer;
      } catch (error) {
        if (!(error instanceof RootfenceError)) throw error;
        const isOthers = lent && error.reason === "REVOKED" && (await this.#outlives(randomUUID(), signal));
        if (error.reason === "REVOKED" && !isOthers) await this.#end(token, error, signal);
        // After an attempt that had no answer, the client reports the suspension as the cause.
        const refusal = error.cause instanceof RootfenceError ? error.cause : error;
        if (refusal.reason !== "SUSPENDED") throw error;
        if (this.tree.whenSuspended === "yield") this.tree.halted = refusal;
        else
          await sleep((suspendedPollMs * (1 + Math.random())) / 2, undefined, { signal: either(signal, this.signal) });
      }
    }
  }

  /** Spawns the carrier, and throws if it is known to be revoked. If the cluster does not answer, the work goes on. */
  async check(): Promise<void> {
    await this.use(async (token) => {
      if (!this.#hasCalled && (await this.tree.client.isRevoked(token).catch(() => false))) {
        throw new RootfenceError("REVOKED", "every root of this carrier is revoked; stop the carrier");
      }
    });
    this.#hasCalled = false;
  }

  /** Runs the carrier's whole work. Frameworks wrap or swallow errors, so its end is reported here. */
  async complete<T>(body: () => T | PromiseLike<T>): Promise<T> {
    let result: T;
    try {
      await this.token();
      result = await body();
    } catch (error) {
      throw this.ended ?? unwrapped(error);
    }
    this.throwIfEnded();
    // An agent that has not finished may be waiting for a person's approval, and then the work goes on later.
    const over = [...this.#tasks.values()].every((task) => task.#finishing || task.ended || task.betweenTurns);
    await (over && this.resumable.size === 0 ? this.finish() : this.#tasksFinishes());
    if (typeof this.#origin === "string" || (this === this.tree.top && this.#finishing)) await this.#markHeldBack(0);
    return result;
  }

  /** It never fails: the work is done, and must not be repeated for want of a mark. */
  finish(): Promise<void> {
    this.#finishing ??= (async () => {
      for (const task of this.#tasks.values()) if (task.betweenTurns) void task.finish();
      await this.#tasksFinishes();
      const isTask = typeof this.#origin !== "string" && this.#origin.spec.kind === "task";
      await (isTask && (!this.tree.top || this.startedBy) ? this.holdBack() : this.#mark());
    })();
    return this.#finishing;
  }

  /** Marks the carrier finished when the run or job has succeeded. */
  holdBack(): Promise<void> {
    this.tree.heldBack.add(this);
    return this.#markHeldBack(maxHeldBack);
  }

  /** Marks the finished carriers of a check that will not run again. */
  async markStartedBy(check: object): Promise<void> {
    const started = [...this.tree.heldBack].filter((branch) => branch.startedBy === check);
    for (const branch of started) this.tree.heldBack.delete(branch);
    await Promise.all(started.map((branch) => branch.#mark()));
  }

  async #markHeldBack(leave: number): Promise<void> {
    const { heldBack } = this.tree;
    const oldest = [...heldBack].slice(0, Math.max(heldBack.size - leave, 0));
    for (const branch of oldest) heldBack.delete(branch);
    await Promise.all(oldest.map((branch) => branch.#mark()));
  }

  async #mark(): Promise<void> {
    const mark = (token: string) => this.tree.client.finishCarrier(token);
    try {
      await (this.tree.whenSuspended === "wait" ? this.use(mark) : mark(await this.token()));
    } catch (error) {
      if (!this.ended && reasonOf(error) !== "SUSPENDED") warn(`a finish was not recorded: ${messageOf(error)}`);
    }
  }

  async #tasksFinishes(): Promise<void> {
    await Promise.all([...this.#tasks.values()].map((task) => task.#finishing ?? task.#tasksFinishes()));
  }

  /** Returns whether the spawn of a new name has shown that this carrier lives. That needs no key. */
  #outlives(other: string | number, signal?: AbortSignal): Promise<boolean> {
    const probe = this.child({ name: `outlived ${other}`, kind: "call" });
    return probe.token(signal).then(
      () => probe.finish().then(() => true),
      () => false,
    );
  }

  /** A refusal does not say whether the parent is revoked too. */
  async #end(token: string, refusal: RootfenceError, signal?: AbortSignal): Promise<void> {
    if (typeof this.#origin !== "string" && this !== this.tree.top) {
      await this.#origin.parent.#outlives(parseToken(token).ordinal, signal);
    }
    this.#revoked = refusal;
  }
}

/** LangChain wraps what a middleware throws in an error of another class, with the same name and message. */
function unwrapped(error: unknown): unknown {
  const isCopy = error instanceof Error && error.name === "RootfenceError" && !("reason" in error) && error.cause;
  return isCopy ? unwrapped(error.cause) : error;
}

function either(one: AbortSignal | undefined, other: AbortSignal | undefined): AbortSignal | undefined {
  return one && other && one !== other ? AbortSignal.any([one, other]) : (one ?? other);
}
