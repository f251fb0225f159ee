// Says which checkpoints belong to which of a task's subgraphs.
// LangGraph numbers subgraphs as they arrive, and a retry or a resumption may skip or reorder them. So each number is
// a slot with an owner, which its checkpoints record. An owner's first slot gives it its names for good.
import { isDeepStrictEqual } from "node:util";
import { BaseMessage } from "@langchain/core/messages";
import type { Checkpoint } from "@langchain/langgraph";
import { markOf } from "./langgraph-marks.js";

/** A graph that died before its first checkpoint leaves an empty slot, so a resumption looks past this many. */
export const maxGap = 4;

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
        const checkpoint = saved.id;
        this.#slots.set(number, { number, owner, first: Number(first), state: "stored", hasActed: true, checkpoint });
      }
      if (this.#slots.has(number)) last = Math.max(last, number + 1 + gap);
    }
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

/** Returns a copy to compare. LangGraph gives an input's messages random ids, in place. */
export function snapshot(input: unknown, depth = 4): unknown {
  if (depth === 0 || typeof input !== "object" || input === null) return input;
  if (BaseMessage.isInstance(input)) return { ...input, id: undefined, lc_kwargs: undefined };
  if (Array.isArray(input)) return input.map((part) => snapshot(part, depth - 1));
  if (Object.getPrototypeOf(input) !== Object.prototype) return input;
  return Object.fromEntries(Object.entries(input).map(([name, part]) => [name, snapshot(part, depth - 1)]));
}
