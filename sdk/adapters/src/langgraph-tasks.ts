// Gives each task of a graph names that survive a retry, a resumption, an edit of the state and a crash.
// LangGraph has no hook at a graph's start, so importing this wraps that method. It acts only inside a run or a job.
import { AsyncLocalStorage } from "node:async_hooks";
import { createHash } from "node:crypto";
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import { mergeConfigs, type RunnableConfig, RunnableSequence } from "@langchain/core/runnables";
import {
  type BaseCheckpointSaver,
  getConfig,
  type LangGraphRunnableConfig,
  type StateSnapshot,
} from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { Pregel } from "@langchain/langgraph/pregel";
import { ambient, current, maxHeldBack, RootfenceError, type Work } from "rootfence";
import { Calls } from "./langgraph-calls.js";
import {
  answersById,
  firstIds,
  hasUpdate,
  idsOf,
  idsToRepeat,
  isEdit,
  nextStep,
  positionOf,
} from "./langgraph-history.js";
import { editingAs, isEditedAs, marking, markOf, withoutPendingAnswer } from "./langgraph-marks.js";
import { maxGap, type Slot, Slots, snapshot } from "./langgraph-slots.js";
import { Wrappers } from "./langgraph-wrappers.js";
import { within } from "./within.js";

type Compiled = typeof Pregel.prototype;
type Options = NonNullable<Parameters<Compiled["_streamIterator"]>[1]>;

export const modelStep = ["rootfence", "model"];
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
  /** What its attempts share: its subgraphs' slots, those of the task whose names it has, and LangGraph's count. */
  readonly subgraphs: { slots: Slots; firstSlots: Slots; arrivals: number };
  readonly wrappers = new Wrappers();
  /** By scope, how many graphs this attempt has started. */
  readonly #counts = new Map<string, number>();
  readonly #steps = new Map<string, Work>();

  /** The `names` are those of the tasks that have started its graph, and then its own. */
  constructor(
    readonly graph: Graph,
    readonly namespace: string,
    readonly names: string[],
    earlier?: Task,
  ) {
    this.subgraphs = earlier?.subgraphs ?? { slots: new Slots(), firstSlots: new Slots(), arrivals: 0 };
    this.hasSteps = graph.isSaved && !graph.isOldTask(namespace);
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
    step.scope = ids;
    // In a new beginning a node has its carriers again, but a model makes other tool calls.
    const isNode = ids.length === 0 || ids[0] === "rootfence";
    // A new beginning is meant to ask the model again, so the model's own requests are no actions.
    const isModel = ids.join() === modelStep.join();
    step.places.onUse = (what) => !isModel && (what === "write" || !isNode) && this.graph.noteAction();
    return step;
  }

  /** Returns a new step for a tool call. If middleware retries the call, its graphs are counted from the start. */
  toolCall(agent: Work, id: string): Work {
    for (const scope of this.#counts.keys()) if (JSON.parse(scope)[0] === id) this.#counts.delete(scope);
    return this.newStep(this.graph.forToolCalls(agent), id);
  }

  /** Hooks, delegates and parallel tool calls may race or be skipped, so each counts its own graphs. */
  startGraph(caller: Work): Start {
    const place = this.calls.length > 1 ? this.calls.indexOf(toolCall.getStore()) : -1;
    const call = place < 0 ? [] : [`call ${place}`];
    const scope = JSON.stringify([...(caller === this.graph.caller ? [] : caller.scope), ...call]);
    const count = this.#counts.get(scope) ?? 0;
    this.#counts.set(scope, count + 1);
    const owner = hash(`${scope}${count}`);
    return { task: this, owner, arrival: this.subgraphs.arrivals++, names: numbered([...this.names, ...call], count) };
  }
}

/** How a task has started a graph. */
interface Start {
  task: Task;
  /** It tells the graph from the task's others, in every attempt and resumption. */
  owner: string;
  /** The number that LangGraph would give it. */
  arrival: number;
  /** Its names if it has no checkpoints. */
  names: string[];
}

/** One invocation of a graph. Its fields are private, since LangGraph's config, which holds it, may be printed. */
export class Graph {
  readonly #caller = enteredWork();
  readonly #thread: unknown;
  readonly #signal: AbortSignal | undefined;
  readonly #saver: unknown;
  readonly #hasTurns: boolean;
  /** If its tasks have new ids in each attempt, the names that stand for its namespace. */
  #prefix: string[] | undefined;
  /** Which of its caller's graphs it is, if no task or checkpoint tells. */
  readonly #ordinal: number;
  /** By position, the id of the first task that stood there. */
  #firstIds = new Map<string, string>();
  /** The ids of the waiting tasks whose state a Command has updated. That makes no checkpoint. */
  readonly #updated = new Set<string>();
  #toRepeat = new Map<string, string[]>();
  readonly #tasks = new Map<string, Task>();
  readonly #calls = new Calls();
  readonly #parent: Graph | undefined;
  #slot: Slot | undefined;
  #isEdited: boolean;
  /** The tasks that waited in a checkpoint of 0.6.0. Without a wrapper they had their caller's keys, and keep them. */
  readonly #oldTasks = new Set<string>();
  /** The names of the nearest task above it that has a checkpoint, which is where a retry may resume. */
  readonly #savedAt: string[] = [];
  /** The agents that have answered under the outermost graph, oldest first. */
  readonly #answered: Work[];

  private constructor(compiled: Compiled, { configurable = {}, signal }: RunnableConfig, start: Start | undefined) {
    const { task: parent, names = outsideNames({ configurable }) ?? [] } = start ?? {};
    this.#parent = parent?.graph;
    this.#isEdited = Boolean(parent?.isEdited);
    if (parent) this.#savedAt = parent.graph.isSaved ? parent.names : parent.graph.#savedAt;
    this.#answered = parent ? parent.graph.#answered : [];
    const { checkpointer } = compiled;
    this.#signal = signal;
    this.#thread = configurable.thread_id;
    this.#saver = checkpointer === false ? undefined : (configurable.__pregel_checkpointer ?? checkpointer);
    this.#hasTurns = !parent || checkpointer === true;
    this.#ordinal = parent || this.isSaved ? 0 : this.#caller.places.count("graph");
    if (!this.isSaved) this.#prefix = names;
  }

  static async *stream(
    compiled: Compiled,
    input: unknown,
    options: Options,
    begin: (options: Options) => AsyncIterable<unknown>,
  ) {
    const config = mergeConfigs(getConfig(), compiled.config, options);
    const { checkpoint_id, checkpoint_map, __pregel_scratchpad, __pregel_resuming } = config.configurable ?? {};
    const parent = taskOf(config);
    const start = parent?.startGraph(enteredWork());
    const graph = new Graph(compiled, config, start);
    const isRetried =
      start && graph.isSaved && (await graph.#takeSlot(compiled, start, snapshot(input), __pregel_resuming));
    const { number: subgraphCounter = start?.arrival ?? 0, owner = "", first = 0 } = graph.#slot ?? {};
    const namespace = parent ? graph.#namespaceUnder(parent, subgraphCounter) : "";
    // Under a task of a graph that began outside the run, the thread's state is that graph's.
    const isReadable = graph.isSaved && graph.#thread !== undefined && (parent || !__pregel_scratchpad);
    if (isReadable && graph.#prefix) graph.#firstIds = firstIds(await graph.#history(compiled, graph.#prefix));
    else if (isReadable)
      await graph.#readEdits(compiled, input, namespace, checkpoint_id ?? checkpoint_map?.[namespace]);

    const holdsRun = isReadable && !parent;
    const mark = { graph: graph.#slot ? [owner, first] : ["top", 0] };
    const given = graph.#saver as BaseCheckpointSaver;
    // A stored answer without an id is older than answers by id, and the question after theirs would get it.
    const saver = graph.isSaved && {
      __pregel_checkpointer: marking(answersById(input) ? withoutPendingAnswer(given) : given, mark),
    };
    const scratchpad = parent && { __pregel_scratchpad: { ...__pregel_scratchpad, subgraphCounter } };
    // Its tasks have saved the answers that they took. If those came again, the next questions would get them.
    const retry = isRetried && {
      __pregel_resuming: true,
      __pregel_resume_map: {},
      __pregel_scratchpad: { ...__pregel_scratchpad, subgraphCounter, nullResume: undefined },
      __pregel_checkpointer: marking(withoutPendingAnswer(given), mark),
    };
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
      configurable: {
        ...options.configurable,
        ...scratchpad,
        ...saver,
        ...retry,
        [graphKey]: graph,
      },
      // A task's id comes from its checkpoint. If a crash lost that, the task would run again with other keys.
      ...(graph.isSaved && { durability: "sync", checkpointDuring: undefined }),
    };

    if (holdsRun) graph.#caller.setResumable(String(graph.#thread), true);
    let state: Slot["state"] = "failed";
    try {
      yield* within((call) => ambient.run(() => graph.#locate(), call), begin(own));
      state = "ended";
    } finally {
      if (graph.#slot) graph.#slot.state = state;
      if (!parent) await graph.#finishAgents(0);
    }
    if (holdsRun) {
      const { tasks } = await graph.#state(compiled, "");
      graph.#caller.setResumable(String(graph.#thread), tasks.length > 0);
    }
  }

  /** Finds the checkpoints and the names of a subgraph. It returns whether a retry resumes them. */
  async #takeSlot(compiled: Compiled, start: Start, input: unknown, isResuming: boolean): Promise<boolean> {
    const { task, arrival } = start;
    const { slots, firstSlots } = task.subgraphs;
    const turn = this.#hasTurns ? hash(task.names.join("|")) : "";
    const owner = turn + start.owner;
    const under = (names: string[]) => async (number: number) =>
      (await this.#saved(numbered(names, number).join("|")))?.checkpoint;
    await slots.load(under([this.#namespaceUnder(task, 0)]), arrival, isResuming ? maxGap : 0, turn);
    // A graph with turns finds those of earlier tasks by LangGraph's own number.
    const { slot, isRetried } = slots.take(owner, arrival, this.#hasTurns ? arrival : 0, input);
    this.#slot = slot;
    this.#isEdited ||= slot.first !== slot.number;
    slot.hasActed ||= this.#hasTurns;
    if (this.#hasTurns) return isRetried;
    if (task.names.join("|") !== task.namespace) {
      await firstSlots.load(under(task.names), arrival, maxGap);
      const first = firstSlots.find(owner, arrival)?.first;
      this.#prefix = first === undefined ? [...task.names, `graph ${owner}`] : numbered(task.names, first);
    } else if (slot.first !== slot.number) this.#prefix = numbered(task.names, slot.first);
    const retry = this.#prefix ? undefined : slots.retryOf(slot);
    if (retry) {
      const history = ({ number }: Slot) => this.#history(compiled, numbered(task.names, number));
      this.#toRepeat = idsToRepeat(await history(slot), await history(retry));
    }
    return isRetried;
  }

  /** The namespace of a graph with turns has no task's id. */
  #namespaceUnder({ namespace }: Task, number: number): string {
    return numbered([this.#hasTurns ? namespace.replace(/:[^|]*/g, "") : namespace], number).join("|");
  }

  isOldTask(namespace: string): boolean {
    return this.#oldTasks.has(namespace.split(":").at(-1) ?? "");
  }

  noteAction(): void {
    if (this.#slot) this.#slot.hasActed = true;
    this.#parent?.noteAction();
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

  /** Comes before any code of a task, in each of its attempts. */
  noteAttempt({ configurable = {}, executionInfo }: LangGraphRunnableConfig): void {
    const { checkpointNs = "", checkpointId = "", nodeAttempt = 1 } = executionInfo ?? {};
    const calls = configurable.__pregel_scratchpad?.callCounter ?? 0;
    if (nodeAttempt > 1) this.#calls.noteRetry(checkpointNs, checkpointId, nodeAttempt, calls);
  }

  #begin(namespace: string, metadata: Record<string, unknown>): Task {
    const identity = this.#calls.first(namespace, metadata);
    const actual = identity.namespace.split("|");
    // A graph with turns has a namespace of LangGraph's making. If it has begun anew, its agent keeps its carrier.
    const { number = 0, first = 0 } = this.#slot ?? {};
    const above = number === first ? actual.slice(0, -1) : numbered(actual.slice(0, -2), first);
    const position = positionOf(metadata.langgraph_step, metadata.langgraph_node, identity.path);
    const place = positionOf(0, metadata.langgraph_node, identity.path);
    const repeated = this.#tasks.has(namespace) ? undefined : this.#toRepeat.get(place)?.shift();
    if (repeated) this.#firstIds.set(position, repeated);
    const id = this.#firstIds.get(position) ?? (this.#prefix && `${this.#ordinal} ${position}`);
    const own = id ? [`${metadata.langgraph_node}:${id}`] : actual.slice(-1);
    const task = new Task(this, namespace, [...(this.#prefix ?? above), ...own], this.#tasks.get(namespace));
    task.isEdited =
      this.#isEdited ||
      identity.namespace !== namespace ||
      this.#updated.has(namespace.split(":").at(-1) ?? "") ||
      (!this.#prefix && this.#firstIds.has(position));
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
    // A retried node may ask its model again, so a call's place stands for it, and not its id.
    step.scope = [];
    callers.set(step, this.#caller);
    return step;
  }

  /** An edit makes a checkpoint, in which the waiting tasks have new ids and a later step. */
  async #readEdits(compiled: Compiled, input: unknown, namespace: string, checkpoint?: string): Promise<void> {
    let state = await this.#state(compiled, namespace, checkpoint);
    const step = nextStep(state);
    const saved = state.tasks.length > 0 ? await this.#saved(namespace, checkpoint) : undefined;
    if (saved && markOf(saved.checkpoint, "graph").length === 0)
      for (const { id } of state.tasks) this.#oldTasks.add(id);
    if (saved && hasUpdate(input, saved.pendingWrites)) for (const { id } of state.tasks) this.#updated.add(id);
    let waiting = idsOf(state, step);
    while (state.parentConfig && isEdit(state)) {
      const edit = state.metadata;
      state = await this.#state(compiled, namespace, state.parentConfig.configurable?.checkpoint_id);
      // An edit in a node's name ends that node's task.
      state = { ...state, tasks: state.tasks.filter(({ name }) => !isEditedAs(edit, name)) };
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

  async #history(compiled: Compiled, names: string[]): Promise<StateSnapshot[]> {
    const states: StateSnapshot[] = [];
    let checkpoint: string | undefined;
    do {
      const state = await this.#state(compiled, names.join("|"), checkpoint);
      states.push(state);
      checkpoint = state.parentConfig?.configurable?.checkpoint_id;
    } while (checkpoint);
    return states.reverse();
  }

  async #saved(checkpoint_ns: string, checkpoint_id?: string) {
    if (this.#thread === undefined) return undefined;
    const configurable = { thread_id: this.#thread, checkpoint_ns, checkpoint_id };
    return (this.#saver as BaseCheckpointSaver).getTuple({ configurable });
  }

  #state(compiled: Compiled, checkpoint_ns: string, checkpoint_id?: string): Promise<StateSnapshot> {
    const configurable = { thread_id: this.#thread, checkpoint_ns, checkpoint_id, __pregel_checkpointer: this.#saver };
    return compiled.getState({ configurable });
  }
}

function hash(text: string): string {
  return createHash("sha256").update(text).digest("hex").slice(0, 32);
}

function numbered(names: string[], number: number): string[] {
  return number > 0 ? [...names, String(number)] : names;
}

const plain = Pregel.prototype._streamIterator;
Pregel.prototype._streamIterator = function (input, options) {
  if (!ambient.getStore()) return plain.call(this, input, options);
  return Graph.stream(this, input, options ?? {}, (own) => plain.call(this, input, own));
};

// Every task is such a sequence, and no callback gets its config.
const invoke = RunnableSequence.prototype.invoke;
RunnableSequence.prototype.invoke = function (input, config) {
  if (config) (config.configurable?.[graphKey] as Graph | undefined)?.noteAttempt(config);
  return invoke.call(this, input, config);
};

// An edit may be made outside any run, so this one wrapper acts everywhere.
const bulkUpdateState = Pregel.prototype.bulkUpdateState;
Pregel.prototype.bulkUpdateState = function (config, steps) {
  const nodes = steps.flatMap(({ updates }) => updates.flatMap(({ asNode }) => asNode ?? [])).map(String);
  if (nodes.length === 0) return bulkUpdateState.call(this, config, steps);
  const value = (config: RunnableConfig) =>
    editingAs(Reflect.get(this, "_stateCheckpointer").call(this, config), nodes);
  return bulkUpdateState.call(Object.create(this, { _stateCheckpointer: { value } }), config, steps);
};

type RunTool = (call: object, config: RunnableConfig, ...rest: unknown[]) => unknown;
const toolNodes = ToolNode.prototype as unknown as { runTool: RunTool };
const runTool = toolNodes.runTool;
toolNodes.runTool = function (call, config, ...rest) {
  taskOf(config)?.calls.push(call);
  return toolCall.run(call, () => runTool.call(this, call, config, ...rest));
};
