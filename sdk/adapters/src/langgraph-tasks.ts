// Gives each task of a graph names that survive a retry, a resumption, an edit of the state and a crash.
// LangGraph has no hook at a graph's start, so importing this wraps that method. It acts only inside a run or a job.
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import { mergeConfigs, type RunnableConfig } from "@langchain/core/runnables";
import { getConfig, type StateSnapshot } from "@langchain/langgraph";
import { Pregel } from "@langchain/langgraph/pregel";
import { ambient, current, RootfenceError, type Work } from "rootfence";
import { within } from "./within.js";

type Compiled = typeof Pregel.prototype;
type Options = NonNullable<Parameters<Compiled["_streamIterator"]>[1]>;

const graphKey = "__rootfence_graph";
/** By the step that a task got without a wrapper, the work that started its graph. */
const callers = new WeakMap<Work, Work>();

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

function taskOf(config: RunnableConfig | undefined): Task | undefined {
  return config && (config.configurable?.[graphKey] as Graph | undefined)?.task(config);
}

/** One attempt at a task. */
export class Task {
  /** Whether `current` gives it a step of its own, and one for each of its tool calls. */
  hasSteps: boolean;
  /** How many graphs it has started. LangGraph tells their checkpoints apart by that number. */
  started = 0;
  /** The same number for names. It begins again when middleware retries a tool call. */
  named = 0;
  readonly #steps = new Map<string, Work>();

  /** The `names` are those of the tasks that have started its graph, and then its own. */
  constructor(
    readonly graph: Graph,
    readonly namespace: string,
    readonly names: string[],
  ) {
    this.hasSteps = graph.isSaved;
  }

  /** Returns the same step each time during this attempt. */
  step(owner: Work, ...ids: string[]): Work {
    const step = this.#steps.get(JSON.stringify(ids)) ?? owner.step(...this.names, ...ids);
    this.#steps.set(JSON.stringify(ids), step);
    return step;
  }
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

  private constructor(compiled: Compiled, { configurable = {}, signal }: RunnableConfig, parent: Task | undefined) {
    const { checkpointer } = compiled;
    this.#signal = signal;
    this.#thread = configurable.thread_id;
    this.#saver = checkpointer === false ? undefined : (configurable.__pregel_checkpointer ?? checkpointer);
    this.#hasTurns = !parent || checkpointer === true;
    this.#ordinal = parent || this.isSaved ? 0 : this.#caller.places.count("graph");
    const names = parent ? numbered(parent.names, parent.named++) : [];
    const actual = parent ? numbered([parent.namespace], parent.started++) : [];
    if (!this.isSaved || (!this.#hasTurns && names.join("|") !== actual.join("|"))) this.#prefix = names;
  }

  static async *stream(compiled: Compiled, options: Options, begin: (options: Options) => AsyncIterable<unknown>) {
    const config = mergeConfigs(getConfig(), compiled.config, options);
    const { checkpoint_id, checkpoint_map, __pregel_scratchpad } = config.configurable ?? {};
    const parent = taskOf(config);
    const subgraphCounter = parent?.started ?? 0;
    const namespace = parent ? numbered([parent.namespace], subgraphCounter).join("|") : "";
    const graph = new Graph(compiled, config, parent);
    const isReadable = graph.isSaved && graph.#thread !== undefined;
    if (isReadable && graph.#prefix) await graph.#readFirstAttempt(compiled, graph.#prefix.join("|"));
    else if (isReadable) await graph.#readEdits(compiled, namespace, checkpoint_id ?? checkpoint_map?.[namespace]);

    // LangGraph goes on counting in a task's retry, whose subgraphs would then miss their checkpoints and begin anew.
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
    yield* within((call) => ambient.run(() => graph.#locate(), call), begin(own));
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
    return this.isSaved ? owner : owner.unsaved();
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
    const task = new Task(this, namespace, [...(this.#prefix ?? actual.slice(0, -1)), ...own]);
    this.#tasks.set(namespace, task);
    return task;
  }

  #locate(): Work {
    const config = getConfig();
    const task = taskOf(config);
    if (task?.graph !== this || !task.hasSteps) return this.#caller;
    const call = config.metadata?.lc_tool_call_id;
    const step = typeof call === "string" ? task.step(this.forToolCalls(this.#caller), call) : task.step(this.#caller);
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
      waiting = new Map([...idsOf(state, step)].filter(([position]) => waiting.has(position)));
      for (const [position, id] of waiting) this.#firstIds.set(position, id);
    }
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
  return Graph.stream(this, options ?? {}, (own) => plain.call(this, input, own));
};
