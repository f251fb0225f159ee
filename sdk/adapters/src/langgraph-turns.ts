// Tells a job's retry from a thread's next turn.
// A retry that gave a thread its input again would take a new turn, with new keys. So a job's first invocation of a
// thread marks the checkpoints with a digest of the job and the input, and a later invocation marks that it has followed.
import { type Checkpoint, isCommand } from "@langchain/langgraph";
import { RootfenceError, type Work } from "rootfence";
import { type Marks, markOf } from "./langgraph-marks.js";
import { snapshot, textOf } from "./langgraph-slots.js";

/** One invocation of an outermost graph that has checkpoints. */
export class Turn {
  readonly #isFirst: boolean;
  readonly #hasInput: boolean;
  readonly #id: string | undefined;

  constructor(caller: Work, thread: string, input: unknown) {
    this.#isFirst = caller.places.count(`turn ${thread}`) === 1;
    this.#hasInput = input !== null && input !== undefined && !isCommand(input);
    if (this.#isFirst && this.#hasInput) this.#id = caller.idInJob(() => textOf(snapshot(input)));
  }

  /** Returns whether an earlier attempt has begun this turn. It throws if a resumption cannot stand for the turn. */
  isRepeat(saved: Checkpoint | undefined, isAtBreakpoint: boolean): boolean {
    const [id = "", state] = saved ? markOf(saved, "turn") : [];
    if (id === this.#id && (state === "followed" || isAtBreakpoint)) {
      const message = "an earlier attempt at this job gave the thread this input; resume the thread in a retry";
      throw new RootfenceError("INVALID", message);
    }
    return id === this.#id;
  }

  /** Returns the mark for this invocation's checkpoints, if they need a new one. */
  markAfter(saved: Checkpoint | undefined): Marks {
    if (this.#id) return { turn: [this.#id, "last"] };
    const [earlier] = saved ? markOf(saved, "turn") : [];
    return earlier && (this.#hasInput || !this.#isFirst) ? { turn: [earlier, "followed"] } : {};
  }
}
