// Follows each call of the OpenAI SDK's runner, to know which agent is active.
// The SDK has no hook for that, so importing this wraps the runner's method. It acts only inside a run or a job.
import { AsyncLocalStorage } from "node:async_hooks";
import { Runner, RunState, realtime } from "@openai/agents";
import { ambient, current, RootfenceError, type Work } from "rootfence";

export interface SomeAgent {
  name: string;
}

type State = RunState<unknown, never>;

export const adapted = new WeakSet<SomeAgent>();
const turns = new AsyncLocalStorage<Turn | undefined>();
const sessions = new WeakMap<object, Turn>();

/** A realtime session has no runner, and is one turn, which its context stands for. */
export function runningTurn(agent: SomeAgent, context: object): Turn {
  if (agent instanceof realtime.RealtimeAgent && !isActive(agent)) {
    const session = sessions.get(context) ?? new Turn(current(), agent);
    sessions.set(context, session);
    session.start(agent);
    return session;
  }
  current();
  const turn = turns.getStore();
  if (turn) return turn;
  throw new RootfenceError(
    "INVALID",
    "no runner is under way here; import @openai/agents as an ES module, and use its run",
  );
}

export function isActive(agent: SomeAgent): boolean {
  return turns.getStore()?.active === agent;
}

/** One call of the runner, with the agents that it reaches by hand-offs. */
class Turn {
  readonly #works = new Map<SomeAgent, Work>();

  constructor(
    readonly caller: Work,
    public active: SomeAgent,
    readonly signal?: AbortSignal,
  ) {}

  /** The work of the active agent's guardrails, hooks and model. An agent without the adapter acts as the caller. */
  locate(): Work {
    return adapted.has(this.active) ? this.workOf(this.active) : this.caller;
  }

  workOf(agent: SomeAgent): Work {
    const work = this.#works.get(agent) ?? this.caller.agent(agent.name, this.signal);
    this.#works.set(agent, work);
    return work;
  }

  /** The turn has its answer for all the agents that have had a part in it, also before it was saved. */
  resume(state: State): void {
    this.setWaiting(state, false);
    for (const item of state._generatedItems) {
      if (item.type === "handoff_output_item" && adapted.has(item.sourceAgent)) this.workOf(item.sourceAgent);
    }
  }

  /** A call that waits for an approval keeps its run unfinished, even if another use of its agent answers. */
  setWaiting(state: State, waits: boolean): void {
    for (const { rawItem } of state.getInterruptions()) {
      this.caller.setWaiting(`call ${"callId" in rawItem ? rawItem.callId : rawItem.id}`, waits);
    }
  }

  start(agent: SomeAgent): void {
    this.active = agent;
  }

  end(): void {
    for (const work of this.#works.values()) void work.answer();
  }
}

type Result = { state: State; completed?: Promise<void> };
type Run = (agent: SomeAgent, input: unknown, options?: { signal?: AbortSignal }) => Promise<Result>;
const runners = Runner.prototype as unknown as { run: Run };
const run = runners.run;
runners.run = async function (agent, input, options) {
  if (!ambient.getStore()) return turns.run(undefined, () => run.call(this, agent, input, options));
  const state = input instanceof RunState ? (input as State) : undefined;
  const turn = new Turn(current(), state?._currentAgent ?? agent, options?.signal);
  if (state) turn.resume(state);
  const begin = () => turns.run(turn, () => run.call(this, agent, input, options));
  const result = await ambient.run(() => turn.locate(), begin);
  const note = () => turn.setWaiting(result.state, true);
  if (result.completed) result.completed.then(note, note);
  else note();
  return result;
};

// For stored data: the adapter of 0.7.0 saved the field rootfence. Such a state's calls could escape a stop.
type Restore = (agent: unknown, text: string, ...rest: unknown[]) => Promise<object>;
const restorers = RunState as unknown as Record<"fromString" | "fromStringWithContext", Restore>;
for (const method of ["fromString", "fromStringWithContext"] as const) {
  const restore = restorers[method];
  restorers[method] = async function (agent, text, ...rest) {
    const state = await restore.call(this, agent, text, ...rest);
    if (JSON.parse(text).rootfence === undefined) return state;
    throw new RootfenceError(
      "INVALID",
      "this state was saved with the adapter of 0.7.0, whose agents had other carriers and keys; " +
        "finish its work with that release",
    );
  };
}
