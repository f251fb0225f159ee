// Derives names and keys, only from ids that a retry has too and from the order of the calls.
// A changed derivation repeats the effects of all work that is retried across an upgrade. sdk/vectors/names.json pins them.
import { createHash } from "node:crypto";
import { reasonOf } from "./errors.js";

/** A write. Its content may have to be read first, as that of a form or a stream. */
export interface Write {
  service: string;
  target: string;
  content: Promise<string>;
}

/** The order in which writes and carriers were asked for. The steps of an agent that cannot resume share one. */
export class Order {
  readonly id: string;
  /** If the order is shared: the number that each place in a step was given, and the last number of each kind. */
  readonly numbers = new Map<string, number>();
  /** The writes whose callers got no answer that settles them. A repeat must have the same number. */
  readonly unsettled: { target: string; content: string; number: number; keeper: Places }[] = [];
  /** By carrier's name, the first job that had it. */
  readonly jobs = new Map<string, string>();
  /** It ends once the last write so far has its number. */
  numbered: Promise<unknown> = Promise.resolve();
  /** By queue, a promise that ends once its last write so far can no longer meet an earlier attempt's. */
  readonly answered = new Map<string, Promise<unknown>>();
  /** The services at which a write has been no replay, so that the earlier attempt's writes lie behind. */
  readonly caughtUp = new Set<string>();
  /** After an edit: which write has had an answer at a place, and which of the equal writes may have acted there. */
  readonly held = new Map<string, number>();

  constructor(id: string) {
    this.id = id;
  }
}

/** The names and keys of one attempt at one step of a carrier. */
export class Places {
  readonly step: string;
  readonly shared: Order | undefined;
  /** It is told of each write and carrier, here or below. The loan of a token counts as a write. */
  onUse: ((what: "write" | "carrier") => void) | undefined;
  readonly #order: Order;
  readonly #counts = new Map<string, number>();
  /** By the name of its delegates, and then by request: the keys that those have left unsettled at their ends. */
  readonly #left = new Map<string, Map<string, string[]>>();
  /** If it is a delegate's, its share of those keys, and the writes that have taken one. */
  #inherited = new Map<string, string[]>();
  readonly #taken = new Map<string, string>();

  constructor(step = "", shared?: Order) {
    this.step = step;
    this.shared = shared;
    this.#order = shared ?? new Order(step);
  }

  count(what: string): number {
    return next(this.#counts, what);
  }

  /** Numbers its writes after those of an earlier part of the same step, and takes on its unsettled ones. */
  countWritesAfter(earlier: Places): void {
    for (const [what, count] of earlier.#counts) if (what.startsWith("key ")) this.#counts.set(what, count);
    if (earlier.#order === this.#order) return;
    for (const { target, content, number } of earlier.#order.unsettled) this.giveBack(target, content, number);
  }

  /** Returns which carrier of this name is the next. A resumed carrier knows its own, and later ones follow it. */
  ordinal(name: string, resumed?: number): number {
    const what = `name ${name}`;
    if (resumed === undefined) return this.count(what);
    this.#counts.set(what, Math.max(resumed, this.#counts.get(what) ?? 0));
    return resumed;
  }

  name(name: string, which: string | number = this.ordinal(name)): string {
    return this.#nameAt(name, this.shared ? this.#sharedNumber(`name ${name}`, which) : which);
  }

  #nameAt(name: string, place: string | number): string {
    this.onUse?.("carrier");
    return `${name.replace(/[^ -~]/g, "?").slice(0, 100)} ${digest(this.#order.id, name, place).slice(0, 12)}`;
  }

  /** A queue takes an id again once its job is gone. And a name has so few digits that two ids can give the same. */
  jobName(name: string, id: string): string {
    const uses = this.#next(`job ${digest(name, id)}`);
    const which = uses === 1 ? id : digest(id, uses);
    const carrier = this.#nameAt(name, which);
    if (!this.#order.jobs.has(carrier)) this.#order.jobs.set(carrier, which);
    return this.#order.jobs.get(carrier) === which ? carrier : `${carrier}${digest(name, which)}`;
  }

  /** Returns the number of a write. Writes that run side by side are numbered in the order of these calls. */
  take({ service, target, content }: Write): Promise<number> {
    const { unsettled, numbers, numbered } = this.#order;
    const what = `key ${service}`;
    this.onUse?.("write");
    const taken = numbered.then(async () => {
      const read = unsettled.some((kept) => kept.target === target) ? await content : undefined;
      const kept = unsettled.find((kept) => kept.target === target && kept.content === read);
      if (!kept) return this.#next(what);
      unsettled.splice(unsettled.indexOf(kept), 1);
      if (kept.keeper !== this) numbers.set(digest(this.step, what, this.count(what)), kept.number);
      return kept.number;
    });
    this.#order.numbered = taken.catch(() => {});
    return taken;
  }

  /** Sends a write once those that were given here before it can no longer meet an earlier attempt's. */
  inTurn<T>(service: string, send: () => Promise<T>, isNew: (answer: T) => boolean): Promise<T> {
    const { answered, caughtUp } = this.#order;
    // An edit moves a write only among those to its service. An agent's refused write must stop those to all others.
    const queue = this.shared ? "" : service;
    const earlier = answered.get(queue) ?? Promise.resolve();
    const sent = earlier.then(send);
    const passed = earlier
      .then(async () => caughtUp.has(service) || (isNew(await sent) && caughtUp.add(service)))
      .catch(() => {});
    answered.set(queue, passed);
    return sent;
  }

  /** An edit may have moved a write. So it tries its own place and then each other, until one has its equal or is free. */
  async search<T>(service: string, request: string, own: number, send: (number: number) => Promise<T>): Promise<T> {
    const { held } = this.#order;
    for (let other = 0; ; other++) {
      const number = other || own;
      const [place, trial] = [digest(service, number), digest(request, number)];
      if (other === own || (held.get(place) ?? held.get(trial) ?? own) !== own) continue;
      held.set(trial, own);
      try {
        const answer = await send(number);
        held.set(place, own);
        return answer;
      } catch (error) {
        if (reasonOf(error) !== "KEY_REUSED") throw error;
        // A write that looks equal here may differ by a header, so only the service can refuse it this place.
        held.delete(trial);
      }
    }
  }

  giveBack(target: string, content: string, number: number): void {
    this.#order.unsettled.push({ target, content, number, keeper: this });
  }

  /** An API gets one key for siblings that send the same key and request, so the carrier's path is a part. */
  key(path: string[], number: number): string {
    return digest(...path, this.#order.id, number);
  }

  /** A delegate that is tried again is another carrier, but the API must get a failed write's key again. */
  follow(parent: Places, name: string): void {
    this.#inherited = parent.#left.get(name) ?? this.#inherited;
    parent.#left.set(name, this.#inherited);
  }

  keyOfWrite(path: string[], request: string, number: number): string {
    const write = digest(request, number);
    const inherited = this.#taken.get(write) ?? this.#inherited.get(request)?.shift();
    if (inherited) this.#taken.set(write, inherited);
    return inherited ?? this.key(path, number);
  }

  /** Leaves the keys of a delegate's unsettled writes to the next delegates of its name. */
  handOver(path: string[]): void {
    for (const { target, content, number } of this.#order.unsettled) {
      const request = digest(target, content);
      const key = this.#taken.get(digest(request, number)) ?? this.key(path, number);
      this.#inherited.set(request, [...(this.#inherited.get(request) ?? []), key]);
    }
  }

  #next(what: string): number {
    return this.shared ? this.#sharedNumber(what, this.count(what)) : this.count(what);
  }

  #sharedNumber(what: string, place: string | number): number {
    const slot = digest(this.step, what, place);
    const number = this.#order.numbers.get(slot) ?? next(this.#order.numbers, what);
    this.#order.numbers.set(slot, number);
    return number;
  }
}

function next(counts: Map<string, number>, what: string): number {
  const count = (counts.get(what) ?? 0) + 1;
  counts.set(what, count);
  return count;
}

export function digest(...parts: (string | number)[]): string {
  return createHash("sha256").update(JSON.stringify(parts)).digest("hex").slice(0, 32);
}
