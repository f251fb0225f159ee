// Follows each call of the OpenAI SDK's runner, and has its saved state say which carriers it had.
// The SDK has no hook for either, so importing this wraps those methods. They act only inside a run or a job.
import { AsyncLocalStorage } from "node:async_hooks";
import { type AgentInputItem, Runner, RunState, realtime } from "@openai/agents";
import { ambient, current, RootfenceError, type Work } from "rootfence";
import { followListeners, listenersEnd } from "./openai-listeners.js";

export interface SomeAgent {
  name: string;
}

/** What a saved state says of its carriers, as pairs of an agent's name and which use of that name it was. */
interface Carriers {
  /** The carriers of this turn that have not finished. */
  open: [string, number][];
  /** The caller's latest carrier of each name, which the later turns of a resumed run must follow. */
  used: [string, number][];
  /** How many tool results the turn's first input had. A job's retry that goes on from a saved history has more. */
  history?: number;
  /** In a job, how each open carrier has numbered its writes and its sub-agents. */
  numbers: Map<string, Map<string, number>>;
}

export const adapted = new WeakSet<SomeAgent>();
const turns = new AsyncLocalStorage<Turn | undefined>();
const ofStates = new WeakMap<object, Carriers>();
const liveTurns = new WeakMap<object, Turn>();
const usedByCallers = new WeakMap<Work, Map<string, number>>();

/** A realtime session has no runner, and is one turn, which its context stands for. */
export function runningTurn(agent: SomeAgent, context: object): Turn {
  if (agent instanceof realtime.RealtimeAgent && !isActive(agent)) {
    const session = liveTurns.get(context) ?? new Turn(current());
    liveTurns.set(context, session);
    session.start(agent, []);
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

/** Runs a check of one tool call. A resumption may run it again, so its keys come from that call. */
export async function inCheck<T>(check: string, call: string, body: () => Promise<T>): Promise<T> {
  const turn = turns.getStore();
  const agent = turn?.active;
  if (!turn || !agent || !adapted.has(agent)) return body();
  let work: Work | undefined;
  const answer = await ambient.run(() => (work ??= turn.toolCall(agent, check, call).asCheck()), body);
  if (answer !== true) await work?.endCheck();
  return answer;
}

/** One call of the runner, with the agents that it reaches by hand-offs. */
class Turn {
  active: SomeAgent | undefined;
  signal: AbortSignal | undefined;
  readonly carriers: Carriers;
  readonly #used: Map<string, number>;
  /** The carriers of a restored state that no agent has taken yet. */
  readonly #restored: Map<string, number>;
  /** The number of the model's calls that a restored state had made. */
  readonly #restoredAt: number | undefined;
  #listeners: Promise<unknown> | undefined;
  readonly #works = new Map<SomeAgent, { work: Work; hooks: Work; ordinal: number }>();

  constructor(
    readonly caller: Work,
    state?: { _currentTurn: number },
  ) {
    const saved = state && ofStates.get(state);
    this.carriers = structuredClone(saved) ?? { open: [], used: [], numbers: new Map() };
    this.#restored = new Map(this.carriers.open);
    this.#restoredAt = state?._currentTurn;
    this.#used = usedByCallers.get(caller) ?? new Map();
    usedByCallers.set(caller, this.#used);
    for (const [name, ordinal] of this.carriers.used) this.#use(name, ordinal);
  }

  /** The work of the active agent's guardrails, hooks and model. An agent without the adapter acts as the caller. */
  locate(): Work {
    return this.active && adapted.has(this.active) ? this.hooksOf(this.active) : this.caller;
  }

  hooksOf(agent: SomeAgent): Work {
    return this.#carrierOf(agent).hooks;
  }

  workOf(agent: SomeAgent): Work {
    return this.caller.agent(agent.name, this.#carrierOf(agent).ordinal, this.signal);
  }

  start(agent: SomeAgent, input: AgentInputItem[]): void {
    this.active = agent;
    this.carriers.history ??= input.filter(({ type }) => /_call_(result|output)$/.test(type ?? "")).length;
  }

  toolCall(agent: SomeAgent, tool: string, id: string): Work {
    const { history, numbers } = this.carriers;
    const { ordinal } = this.#carrierOf(agent);
    // A state of release 0.6.0 names no carriers. Its call would get a later one here than after a crash, and act twice.
    if (history === undefined && ordinal > 1) {
      throw new RootfenceError("INVALID", "the agent has run here before; resume this saved state in its own runs.run");
    }
    const work = history === undefined ? this.workOf(agent) : this.workOf(agent).unsaved(history);
    const [carrier, own] = [`${agent.name} ${ordinal}`, work.places.shared?.numbers];
    if (own && own !== numbers.get(carrier)) {
      for (const [what, number] of numbers.get(carrier) ?? []) own.set(what, Math.max(number, own.get(what) ?? 0));
      numbers.set(carrier, own);
    }
    return work.step(tool, id);
  }

  /** An agent that may be handed the work back finishes with the last agent. */
  handOff(agent: SomeAgent, next: SomeAgent, mayReturn: boolean): void {
    if (!mayReturn) this.#finish(agent);
    this.active = next;
  }

  end(last: SomeAgent): void {
    for (const agent of new Set([last, ...this.#works.keys()])) this.#finish(agent);
  }

  #finish(agent: SomeAgent): void {
    const { work, ordinal } = this.#carrierOf(agent);
    this.carriers.open = this.carriers.open.filter((open) => open[0] !== agent.name || open[1] !== ordinal);
    work.endTurn();
    this.#listeners = Promise.all([this.#listeners, listenersEnd()]);
    void this.#listeners.then(() => work.endTurns(this.signal));
  }

  #carrierOf(agent: SomeAgent) {
    const known = this.#works.get(agent);
    if (known) return known;
    const ordinal = this.#use(agent.name, this.#restored.get(agent.name));
    if (!this.#restored.delete(agent.name)) this.carriers.open.push([agent.name, ordinal]);
    this.carriers.used = [...this.#used];
    const work = this.caller.agent(agent.name, ordinal, this.signal);
    const carrier = { work, ordinal, hooks: work.part("hooks", this.#restoredAt ?? "new") };
    this.#works.set(agent, carrier);
    return carrier;
  }

  #use(name: string, resumed?: number): number {
    const ordinal = this.caller.places.ordinal(name, resumed);
    this.#used.set(name, Math.max(ordinal, this.#used.get(name) ?? 0));
    return ordinal;
  }
}

type Run = (agent: SomeAgent, input: unknown, options?: { signal?: AbortSignal }) => Promise<{ state: object }>;
const runners = Runner.prototype as unknown as { run: Run };
const run = runners.run;
runners.run = async function (agent, input, options) {
  if (!ambient.getStore()) return turns.run(undefined, () => run.call(this, agent, input, options));
  const [caller, state] = [current(), input instanceof RunState ? input : undefined];
  followListeners(this);
  const live = state && liveTurns.get(state);
  const turn = live?.caller === caller ? live : new Turn(caller, state);
  Object.assign(turn, { active: state?._currentAgent ?? agent, signal: options?.signal });
  const remember = (state: unknown) => {
    if (!(state instanceof RunState)) return;
    ofStates.set(state, turn.carriers);
    liveTurns.set(state, turn);
  };
  try {
    remember(state);
    const begin = () => turns.run(turn, () => run.call(this, agent, input, options));
    const result = await ambient.run(() => turn.locate(), begin);
    remember(result.state);
    return result;
  } catch (error) {
    remember((error as { state?: unknown } | undefined)?.state);
    throw error;
  }
};

const toJSON = RunState.prototype.toJSON;
RunState.prototype.toJSON = function (...args) {
  const [json, carriers] = [toJSON.apply(this, args), ofStates.get(this)];
  if (!carriers) return json;
  const numbers = Object.fromEntries([...carriers.numbers].map(([carrier, numbers]) => [carrier, [...numbers]]));
  return Object.assign(json, { rootfence: structuredClone({ ...carriers, numbers }) });
};

type Restore = (agent: unknown, text: string, ...rest: unknown[]) => Promise<object>;
const restorers = RunState as unknown as Record<"fromString" | "fromStringWithContext", Restore>;
for (const method of ["fromString", "fromStringWithContext"] as const) {
  const restore = restorers[method];
  restorers[method] = async function (agent, text, ...rest) {
    const state = await restore.call(this, agent, text, ...rest);
    const { rootfence } = JSON.parse(text);
    if (rootfence === undefined) return state;
    const { open, used, history, numbers } = rootfence ?? {};
    const maps = Object.entries(numbers ?? {}).map(([carrier, pairs]) => [carrier, new Map(pairsOf(pairs))] as const);
    ofStates.set(state, { open: pairsOf(open), used: pairsOf(used), history, numbers: new Map(maps) });
    return state;
  };
}

function pairsOf(list: unknown): [string, number][] {
  const isPair = (pair: unknown[] | null) => typeof pair?.[0] === "string" && Number.isSafeInteger(pair[1]);
  if (Array.isArray(list) && list.every(isPair)) return list;
  throw new RootfenceError(
    "INVALID",
    "the saved state's field rootfence has been altered; restore the state as it was saved",
  );
}
