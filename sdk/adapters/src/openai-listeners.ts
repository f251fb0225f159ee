// The OpenAI SDK does not wait for its listeners. One that still runs as an agent must not meet that agent's seal.
import type { EventEmitter } from "node:events";

const followed = new WeakSet<EventEmitter>();
/** What the listeners of the present event have returned. The SDK tells the runner's and the agent's in one tick. */
let results: unknown[] = [];

/** Notes the promises of a runner's or an agent's listeners, for the events at which an agent ends. */
export function followListeners(hooks: object): void {
  const emitter: EventEmitter = Reflect.get(hooks, "eventEmitter");
  if (followed.has(emitter)) return;
  followed.add(emitter);
  const emit = emitter.emit.bind(emitter);
  emitter.emit = (type, ...args) => {
    if (type !== "agent_end" && type !== "agent_handoff") return emit(type, ...args);
    queueMicrotask(() => {
      results = [];
    });
    const listeners = emitter.rawListeners(type);
    for (const listener of listeners) results.push(listener.apply(emitter, args));
    return listeners.length > 0;
  };
}

/** Resolves once the listeners of the present event have ended. Their errors stay unhandled, as they were. */
export async function listenersEnd(): Promise<void> {
  const own = results;
  // The event's other listeners are called later in this tick.
  await undefined;
  await Promise.allSettled(own);
  for (const result of own.splice(0)) void Promise.resolve(result).then();
}
