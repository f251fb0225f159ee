// Gives each task of a graph names that survive a retry, a resumption, an edit of the state and a crash.
// LangGraph has no hook at a graph's start, so importing this wraps that method. It acts only inside a run or a job.
import { AsyncLocalStorage } from "node:async_hooks";
import { isDeepStrictEqual } from "node:util";
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import { mergeConfigs, type RunnableConfig } from "@langchain/core/runnables";
import { type BaseCheckpointSaver, getConfig, type StateSnapshot } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { Pregel } from "@langchain/langgraph/pregel";
import { ambient, current, maxHeldBack, RootfenceError, type Work } from "rootfence";
import { within } from "./within.js";

type Compiled = typeof Pregel.prototype;
type Options = NonNullable<Parameters<Compiled["_streamIterator"]>[1]>;

const graphKey = "__rootfence_graph";
/** What LangGraph stores for a task that has not ended. */
const waitingChannels = /^__(error|interrupt|resume)/;
/** By the step that a task got without a wrapper, the work that started its graph. */
const callers = new WeakMap<Work, Work>();
/** The call that a ToolNode is running. An agent's own metadata hides that call's id. */
const toolCall = new AsyncLocalStorage<object>();

/** Returns the current work, but never a step that a task got without a wrapper. */
export function enteredWork(): Work {
  const work = current();
  return callers.get(work) ?? work;
}

export function runningTask(): Task {
  current();
  const task = taskOf(getConfig());
  if (task) return task;
  throw new RootfenceError(
    "INVALID",
    "no graph is under way here; import LangGraph as an ES module, and invoke it in a run",
  );
}

/** Returns the names of a running task whose graph began outside the run, if there is one. */
export function outsideNames(config: RunnableConfig | undefined = getConfig()): string[] | undefined {
  const namespace: string | undefined = config?.configurable?.checkpoint_ns;
  return namespace && !taskOf(config) ? namespace.split("|") : undefined;
}

function taskOf(config: RunnableConfig | undefined): Task | undefined {
  return config && (config.configurable?.[graphKey] as Graph | undefined)?.task(config);
}

/** One attempt at a task. */
export class Task {
  /** Whether `current` gives it a step of its own, and one for each of its tool calls. */
  hasSteps: boolean;
  /** Whether it has the names of a task that stood here before an edit of the state. */
  isEdited = false;
  /** The calls that its ToolNodes were given. */
  readonly calls: unknown[] = [];
  /** By their names, the number and the input of its graphs that have not reached their end. */
  readonly #unfinished: Map<string, { number: number; input: unknown }>;
  readonly #resumable: ReadonlyMap<string, { number: number; input: unknown }>;
  /** How many graphs its attempts have started. LangGraph tells their checkpoints apart by that number. */
  readonly #started: { count: number };
  /** By their names, the numbers that its graphs had when they were first started. */
  readonly #firsts: Map<string, number>;
  readonly #named = new Map<number, number>();
  readonly #steps = new Map<string, Work>();

  /** The `names` are those of the tasks that have started its graph, and then its own. */
  constructor(
    readonly graph: Graph,
    readonly namespace: string,
    readonly names: string[],
    earlier?: Task,
  ) {
    this.#resumable = earlier ? earlier.#unfinished : new Map();
    this.#unfinished = new Map(this.#resumable);
    this.#firsts = earlier ? earlier.#firsts : new Map();
    this.#started = earlier ? earlier.#started : { count: 0 };
    this.hasSteps = graph.isSaved;
  }

  /** Returns the same step each time during this attempt. */
  step(owner: Work, ...ids: string[]): Work {
    const step = this.#steps.get(JSON.stringify(ids)) ?? this.newStep(owner, ...ids);
    this.#steps.set(JSON.stringify(ids), step);
    return step;
  }

  /** It does not throw for an owner that has ended, since an agent under it may have been rebound. */
  newStep(owner: Work, ...ids: string[]): Work {
    const step = owner.uncheckedStep(...this.names, ...ids);
    step.isEdited ||= this.isEdited;
    return step;
  }

  /** The graphs of a tool call that middleware retries must get their first names. The middleware's go on counting. */
  async inToolCall<T>(call: () => T | Promise<T>): Promise<T> {
    const before = [...this.#named];
    this.#named.clear();
    try {
      return await call();
    } finally {
      for (const [place, named] of before) this.#named.set(place, named);
    }
  }

  /**
   * Parallel tool calls race, so each names its own graphs.
   * A graph that failed in the last attempt with this input gets its number again, and so resumes.
   */
  startGraph(input: unknown): Start {
    const place = this.calls.length > 1 ? this.calls.indexOf(toolCall.getStore()) : -1;
    const named = this.#named.get(place) ?? 0;
    this.#named.set(place, named + 1);
    const names = numbered(place < 0 ? this.names : [...this.names, `call ${place}`], named);
    const failed = this.#resumable.get(names.join("|"));
    const number = failed && isDeepStrictEqual(failed.input, input) ? failed.number : this.#started.count++;
    this.#unfinished.set(names.join("|"), { number, input });
    const first = this.#firsts.get(names.join("|")) ?? number;
    this.#firsts.set(names.join("|"), first);
    const namespace = numbered([this.namespace], number).join("|");
    return { task: this, number, names, namespace, beginsAnew: number !== first };
  }

  endGraph({ names }: Start): void {
    this.#unfinished.delete(names.join("|"));
  }
}

/** How a task has started a graph. The number and the namespace are LangGraph's, and the names are this adapter's. */
interface Start {
  task: Task;
  number: number;
  namespace: string;
  names: string[];
  /** A retry has started it anew. It may have another input, as if its state had been edited. */
  beginsAnew: boolean;
}

/** One invocation of a graph. Its fields are private, since LangGraph's config, which holds it, may be printed. */
export class Graph {
  readonly #caller = enteredWork();
  readonly #thread: unknown;
  readonly #signal: AbortSignal | undefined;
  readonly #saver: unknown;
  readonly #hasTurns: boolean;
  /** If its tasks have new ids in each attempt, the names that stand for its namespace. */
  readonly #prefix: string[] | undefined;
  /** Which of its caller's graphs it is, if no task or checkpoint tells. */
  readonly #ordinal: number;
  /** By position, the id of the first task that stood there. */
  readonly #firstIds = new Map<string, string>();
  readonly #tasks = new Map<string, Task>();
  readonly #isEdited: boolean;
  /** The names of the nearest task above it that has a checkpoint, which is where a retry may resume. */
  readonly #savedAt: string[] = [];
  /** The agents that have answered under the outermost graph, oldest first. */
  readonly #answered: Work[];

  private constructor(compiled: Compiled, { configurable = {}, signal }: RunnableConfig, start: Start | undefined) {
    const { task: parent, names = outsideNames({ configurable }) ?? [], namespace = "" } = start ?? {};
    this.#isEdited = Boolean(parent?.isEdited || start?.beginsAnew);
    if (parent) this.#savedAt = parent.graph.isSaved ? parent.names : parent.graph.#savedAt;
    this.#answered = parent ? parent.graph.#answered : [];
    const { checkpointer } = compiled;
    this.#signal = signal;
    this.#thread = configurable.thread_id;
    this.#saver = checkpointer === false ? undefined : (configurable.__pregel_checkpointer ?? checkpointer);
    this.#hasTurns = !parent || checkpointer === true;
    this.#ordinal = parent || this.isSaved ? 0 : this.#caller.places.count("graph");
    if (!this.isSaved || (!this.#hasTurns && names.join("|") !== namespace)) this.#prefix = names;
  }

  static async *stream(
    compiled: Compiled,
    input: unknown,
    options: Options,
    begin: (options: Options) => AsyncIterable<unknown>,
  ) {
    const config = mergeConfigs(getConfig(), compiled.config, options);
    const { checkpoint_id, checkpoint_map, __pregel_scratchpad } = config.configurable ?? {};
    const parent = taskOf(config);
    const start = parent?.startGraph(input);
    const { number: subgraphCounter, namespace = "" } = start ?? {};
    const graph = new Graph(compiled, config, start);
    // Under a task of a graph that began outside the run, the thread's state is that graph's.
    const isReadable = graph.isSaved && graph.#thread !== undefined && (parent || !__pregel_scratchpad);
    if (isReadable && graph.#prefix) await graph.#readFirstAttempt(compiled, graph.#prefix.join("|"));
    else if (isReadable) await graph.#readEdits(compiled, namespace, checkpoint_id ?? checkpoint_map?.[namespace]);

    // LangGraph goes on counting in a task's retry, so a failed subgraph would miss its checkpoints.
    const scratchpad = parent && { __pregel_scratchpad: { ...__pregel_scratchpad, subgraphCounter } };
    const parentRuns = new Map<string, string | undefined>();
    const attempts = BaseCallbackHandler.fromMethods({
      // Each attempt at a task is a run with the same parent. All that the task starts comes later, under other parents.
      handleChainStart(_chain, _input, _run, parentRun, _tags, metadata = {}) {
        const task = String(metadata.langgraph_checkpoint_ns);
        if (!parentRuns.has(task)) parentRuns.set(task, parentRun);
        if (parentRuns.get(task) === parentRun) graph.#begin(task, metadata);
      },
    });
    attempts.awaitHandlers = true;
    const own: Options = {
      ...options,
      callbacks: mergeConfigs({ callbacks: options.callbacks }, { callbacks: [attempts] }).callbacks,
      configurable: { ...options.configurable, ...scratchpad, [graphKey]: graph },
      // A task's id comes from its checkpoint. If a crash lost that, the task would run again with other keys.
      ...(graph.isSaved && { durability: "sync", checkpointDuring: undefined }),
    };

    const holdsRun = isReadable && !parent;
    if (holdsRun) graph.#caller.setResumable(String(graph.#thread), true);
    try {
      yield* within((call) => ambient.run(() => graph.#locate(), call), begin(own));
    } finally {
      if (!parent) await graph.#finishAgents(0);
    }
    start?.task.endGraph(start);
    if (holdsRun) {
      const { tasks } = await graph.#state(compiled, "");
      graph.#caller.setResumable(String(graph.#thread), tasks.length > 0);
    }
  }

  get caller(): Work {
    return this.#caller;
  }

  get thread(): unknown {
    return this.#thread;
  }

  get signal(): AbortSignal | undefined {
    return this.#signal;
  }

  get isSaved(): boolean {
    return typeof this.#saver === "object" && this.#saver !== null;
  }

  /** Whether a later invocation may go on with its thread, and so with its carrier. */
  get hasTurns(): boolean {
    return this.#hasTurns;
  }

  /** Returns the work whose steps are tool calls. Without checkpoints, a retry asks the model anew. */
  forToolCalls(owner: Work): Work {
    return this.isSaved ? owner : owner.unsaved(...this.#savedAt);
  }

  /** A task's retry starts the agent again with this carrier, so no seal may take it yet. */
  finishLater(agent: Work): Promise<void> {
    this.#answered.push(agent);
    return this.#finishAgents(maxHeldBack);
  }

  async #finishAgents(leave: number): Promise<void> {
    const oldest = this.#answered.splice(0, this.#answered.length - leave);
    await Promise.all(oldest.map((agent) => agent.endTurns(this.#signal)));
  }

  task({ configurable, metadata = {} }: RunnableConfig): Task {
    const namespace = String(configurable?.checkpoint_ns);
    return this.#tasks.get(namespace) ?? this.#begin(namespace, metadata);
  }

  #begin(namespace: string, metadata: Record<string, unknown>): Task {
    const actual = namespace.split("|");
    const position = positionOf(metadata.langgraph_step, metadata.langgraph_node, metadata.langgraph_path);
    const id = this.#firstIds.get(position) ?? (this.#prefix && `${this.#ordinal} ${position}`);
    const own = id ? [`${metadata.langgraph_node}:${id}`] : actual.slice(-1);
    const task = new Task(
      this,
      namespace,
      [...(this.#prefix ?? actual.slice(0, -1)), ...own],
      this.#tasks.get(namespace),
    );
    task.isEdited = this.#isEdited || (!this.#prefix && this.#firstIds.has(position));
    this.#tasks.set(namespace, task);
    return task;
  }

  #locate(): Work {
    const config = getConfig();
    const task = taskOf(config);
    if (task?.graph !== this || !task.hasSteps) return this.#caller;
    const call = config.metadata?.lc_tool_call_id;
    // A conditional edge runs in its node's task, and must not get the keys of that node's wrapper.
    const step =
      typeof call === "string"
        ? task.step(this.forToolCalls(this.#caller), call)
        : task.step(this.#caller, "rootfence", "unwrapped");
    callers.set(step, this.#caller);
    return step;
  }

  /** An edit makes a checkpoint, in which the waiting tasks have new ids and a later step. */
  async #readEdits(compiled: Compiled, namespace: string, checkpoint?: string): Promise<void> {
    let state = await this.#state(compiled, namespace, checkpoint);
    const step = Number(state.metadata?.step) + 1;
    let waiting = idsOf(state, step);
    while (state.parentConfig && ["update", "fork"].includes(String(state.metadata?.source))) {
      state = await this.#state(compiled, namespace, state.parentConfig.configurable?.checkpoint_id);
      // If that step was over, the tasks of a fork are other tasks.
      if (await this.#isOver(state)) return;
      waiting = new Map([...idsOf(state, step)].filter(([position]) => waiting.has(position)));
      for (const [position, id] of waiting) this.#firstIds.set(position, id);
    }
  }

  /** A task that has ended with no update has no result, so only its stored writes tell. */
  async #isOver({ config, tasks }: StateSnapshot): Promise<boolean> {
    const writes = (await (this.#saver as BaseCheckpointSaver).getTuple(config))?.pendingWrites ?? [];
    return tasks.every(({ id }) => writes.some(([task, channel]) => task === id && !waitingChannels.test(channel)));
  }

  async #readFirstAttempt(compiled: Compiled, namespace: string): Promise<void> {
    let checkpoint: string | undefined;
    do {
      const state = await this.#state(compiled, namespace, checkpoint);
      for (const [position, id] of idsOf(state, Number(state.metadata?.step) + 1)) this.#firstIds.set(position, id);
      checkpoint = state.parentConfig?.configurable?.checkpoint_id;
    } while (checkpoint);
  }

  #state(compiled: Compiled, checkpoint_ns: string, checkpoint_id?: string): Promise<StateSnapshot> {
    const configurable = { thread_id: this.#thread, checkpoint_ns, checkpoint_id, __pregel_checkpointer: this.#saver };
    return compiled.getState({ configurable });
  }
}

function numbered(names: string[], number: number): string[] {
  return number > 0 ? [...names, String(number)] : names;
}

function idsOf({ tasks }: StateSnapshot, step: number): Map<string, string> {
  return new Map(tasks.map(({ id, name, path }) => [positionOf(step, name, path), id]));
}

function positionOf(step: unknown, node: unknown, path: unknown): string {
  return JSON.stringify([step, node, ...[path].flat().filter((part) => typeof part !== "boolean")]);
}

const plain = Pregel.prototype._streamIterator;
Pregel.prototype._streamIterator = function (input, options) {
  if (!ambient.getStore()) return plain.call(this, input, options);
  return Graph.stream(this, input, options ?? {}, (own) => plain.call(this, input, own));
};

type RunTool = (call: object, config: RunnableConfig, ...rest: unknown[]) => unknown;
const toolNodes = ToolNode.prototype as unknown as { runTool: RunTool };
const runTool = toolNodes.runTool;
toolNodes.runTool = function (call, config, ...rest) {
  taskOf(config)?.calls.push(call);
  return toolCall.run(call, () => runTool.call(this, call, config, ...rest));
};
