// Says whose work is running in this asynchronous context.
import { AsyncLocalStorage } from "node:async_hooks";
import { RootfenceError } from "./errors.js";
import type { Work } from "./work.js";

/** For adapters. It holds a function, since a framework may move from agent to agent without entering each. */
export const ambient = new AsyncLocalStorage<(() => Work) | undefined>();

/** Returns the work that called this code. */
export function current(): Work {
  const locate = ambient.getStore();
  if (locate) return locate();
  throw new RootfenceError("INVALID", "no run is under way here; call this inside runs.run, or in a fenced job");
}
