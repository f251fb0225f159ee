// Orders the writes of the wrapped functions that run in one task, such as a node and its conditional edge.
import type { Work } from "rootfence";

/** A function's writes follow those of the last one that has returned. One that is called again repeats its own. */
export class Wrappers {
  /** By step, the last call that has returned. */
  readonly #returned = new Map<string, Work>();
  /** By step and function, the call that its first call has followed. */
  readonly #follows = new Map<string, Work | undefined>();

  run(step: Work, node: (...args: unknown[]) => unknown, args: unknown[]): unknown {
    const { places } = step;
    // A retry may make a closure anew, so its code stands for it.
    const code = `${places.step} ${node}`;
    if (!this.#follows.has(code)) this.#follows.set(code, this.#returned.get(places.step));
    const earlier = this.#follows.get(code);
    if (earlier) places.countWritesAfter(earlier.places);
    const returned = (result: unknown) => {
      this.#returned.set(places.step, step);
      return result;
    };
    const result = step.run(() => node(...args));
    return result instanceof Promise ? result.then(returned) : returned(result);
  }
}
