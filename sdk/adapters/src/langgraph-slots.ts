// Says which checkpoints belong to which of a task's subgraphs.
// LangGraph numbers subgraphs as they arrive, and a retry or a resumption may skip or reorder them. So each number is
// a slot with an owner, which its checkpoints record. An owner's first slot gives it its names for good.
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, isDeepStrictEqual } from "node:util";
import { BaseMessage } from "@langchain/core/messages";
import type { Checkpoint } from "@langchain/langgraph";
import { RootfenceError } from "rootfence";
import { markOf } from "./langgraph-marks.js";

/** A graph that died before its first checkpoint leaves an empty slot, so a resumption looks past this many. */
export const maxGap = 4;
/** Parallel delegates race, so a new one waits this long for those that had begun. */
const siblingsPatienceMs = 10_000;
const pauseMs = 50;
const renamed =
  "this node began this subgraph under another delegate; " +
  "when you resume a node, give its delegates the same names, and run those that had begun before any new one";

export interface Slot {
  readonly number: number;
  /** The checkpoints of 0.6.0 name none. */
  owner: string | undefined;
  first: number;
  /** It is "stored" until this invocation of the parent graph starts it. */
  state: "stored" | "running" | "failed" | "ended";
  input?: unknown;
  /** Whether it may have used keys or names that a new beginning would not get again. */
  hasActed: boolean;
  /** If a delegate has started its graph, a digest of that graph's nodes and input. */
  signature?: string;
  /** The id of the checkpoint with which it was loaded. Later ones sort higher. */
  checkpoint?: string;
}

export class Slots {
  readonly #slots = new Map<number, Slot>();
  /** By owner, the slot that it last took in this invocation. */
  readonly #taken = new Map<string, Slot>();

  /**
   * Reads the stored slots, up to the number `through` and then until more than `gap` are empty.
   * All tasks of a node share the slots of graphs with turns. The owners of this task begin with `turn`.
   */
  async load(
    read: (number: number) => Promise<Checkpoint | undefined>,
    through: number,
    gap: number,
    turn = "",
  ): Promise<void> {
    for (let number = 0, last = through + gap; number <= last; number++) {
      const saved = this.#slots.has(number) ? undefined : await read(number);
      const [owner, first = number] = saved ? markOf(saved, "graph") : [];
      if (saved && !this.#slots.has(number) && (owner ?? "").startsWith(turn)) {
        const stored = { checkpoint: saved.id, signature: markOf(saved, "signature").join("") };
        this.#slots.set(number, { number, owner, first: Number(first), state: "stored", hasActed: true, ...stored });
      }
      if (this.#slots.has(number)) last = Math.max(last, number + 1 + gap);
    }
  }

  /** A new delegate may be a renamed one, whose graph must not begin again. Only the old name's return tells. */
  async awaitSiblings(owner: string, mayBeOwn: (other: Slot) => Promise<boolean>, signal?: AbortSignal): Promise<void> {
    const deadline = performance.now() + siblingsPatienceMs;
    for (const other of this.#passedOver(owner)) {
      if (!(await mayBeOwn(other))) continue;
      while (this.#passedOver(owner).includes(other)) {
        if (performance.now() > deadline) throw new RootfenceError("INVALID", renamed);
        await sleep(pauseMs, undefined, { signal });
      }
    }
  }

  /** If the owner is new, returns the stored slots of others that come after all that have been taken again. */
  #passedOver(owner: string): Slot[] {
    const slots = [...this.#slots.values()];
    if (slots.some((slot) => slot.owner === owner)) return [];
    const reached = this.#latest((slot) => this.#taken.has(slot.owner ?? ""))?.number ?? -1;
    return slots.filter((slot) => slot.owner && slot.number > reached);
  }

  /** Returns the owner's latest slot. Those without an owner go by the order of arrival. */
  find(owner: string, arrival: number): Slot | undefined {
    // An edit makes an earlier slot the latest.
    const own = [...this.#slots.values()].filter((slot) => slot.owner === owner);
    own.sort(({ checkpoint: one = "" }, { checkpoint: other = "" }) => (one < other ? 1 : -1));
    return this.#taken.get(owner) ?? own[0] ?? this.#adopt(owner, arrival);
  }

  /** If an edit has led the owner back to this slot, returns the one in which it had begun anew. */
  retryOf({ owner, number }: Slot): Slot | undefined {
    return this.#latest((slot) => slot.owner === owner && slot.number > number);
  }

  /** Returns the slot in which the owner goes on, or else a new one, whose number is at least `lowest`. */
  take(owner: string, arrival: number, lowest: number, input: unknown): { slot: Slot; isRetried: boolean } {
    const last = this.find(owner, arrival);
    const isRetried = last !== undefined && mustResume(last, input);
    let slot = isRetried || last?.state === "stored" ? last : this.#adopt(owner, arrival);
    if (!slot) {
      let number = Math.max(lowest, last?.number ?? 0);
      while (this.#slots.has(number)) number++;
      slot = { number, owner, first: last?.first ?? number, state: "running", hasActed: false };
      this.#slots.set(number, slot);
    }
    this.#taken.set(owner, slot);
    return { slot: Object.assign(slot, { state: "running", input }), isRetried };
  }

  #adopt(owner: string, arrival: number): Slot | undefined {
    const slot = this.#latest((slot) => slot.owner === undefined && slot.number <= arrival);
    return slot && Object.assign(slot, { owner });
  }

  #latest(matches: (slot: Slot) => boolean): Slot | undefined {
    return [...this.#slots.values()].filter(matches).sort((one, other) => other.number - one.number)[0];
  }
}

/** LangGraph begins a retry's subgraph anew, which is safe only if that can repeat nothing. */
function mustResume({ state, hasActed, input }: Slot, given: unknown): boolean {
  return (state === "running" || (state === "failed" && hasActed)) && isDeepStrictEqual(input, given);
}

/** Returns the text of a snapshot, which another process can compare. */
export function textOf(copy: unknown): string {
  return inspect(copy, { depth: 8, maxArrayLength: null, maxStringLength: null });
}

/** Returns a copy to compare. LangGraph gives an input's messages random ids, in place. */
export function snapshot(input: unknown, depth = 4): unknown {
  if (depth === 0 || typeof input !== "object" || input === null) return input;
  if (BaseMessage.isInstance(input)) return { ...input, id: undefined, lc_kwargs: undefined };
  if (Array.isArray(input)) return input.map((part) => snapshot(part, depth - 1));
  if (Object.getPrototypeOf(input) !== Object.prototype) return input;
  return Object.fromEntries(Object.entries(input).map(([name, part]) => [name, snapshot(part, depth - 1)]));
}
