// The adapter for LangGraph. Names and keys come from the names that langgraph-tasks.ts gives to its tasks.
import { AsyncLocalStorage } from "node:async_hooks";
import { Runnable, type RunnableConfig } from "@langchain/core/runnables";
import { AsyncCaller } from "@langchain/core/utils/async_caller";
import { isGraphBubbleUp } from "@langchain/langgraph";
import { type AgentMiddleware, createMiddleware, ToolMessage } from "langchain";
import { RootfenceError, type Work } from "rootfence";
import { enteredWork, type Graph, modelStep, outsideNames, runningTask } from "./langgraph-tasks.js";

type Hook = (first: { toolCall?: { id?: string } }, ...rest: unknown[]) => unknown;

const hooks = ["beforeAgent", "beforeModel", "wrapModelCall", "afterModel", "wrapToolCall", "afterAgent"] as const;
/** By the step of a middleware's hook, the graph of its agent. */
const hookSteps = new WeakMap<Work, Graph>();

/**
 * Returns the middleware of an agent that gets a carrier each time it is started.
 * The hooks of the `others` run under that carrier, and a tool call which they retry gets the same keys.
 */
export function fenced<const Others extends readonly AgentMiddleware[] = []>(
  name: string,
  others?: Others,
): readonly [AgentMiddleware, ...Others, AgentMiddleware] {
  const agent = () => {
    const { graph, names } = runningTask();
    const work = enteredWork();
    const caller = hookSteps.get(work) === graph ? graph.caller : work;
    return caller.agent(name, JSON.stringify([graph.thread, ...names.slice(0, -1)]), graph.signal);
  };
  // LangChain shows a tool's error to the model only if no middleware wraps tool calls. This one must not change that.
  const showsErrors = !others?.some((other) => other.wrapToolCall);
  const calls = createMiddleware({
    name: "rootfence calls",
    async wrapModelCall(request, handler) {
      await agent().beforeModel();
      return runningTask()
        .step(agent(), ...modelStep)
        .run(() => handler(request));
    },
    async wrapToolCall(request, handler) {
      const { id = "", name } = request.toolCall;
      const task = runningTask();
      const step = task.toolCall(agent(), id);
      step.throwIfEnded();
      try {
        return await step.run(() => handler(request));
      } catch (error) {
        step.throwIfEnded();
        if (isGraphBubbleUp(error) || request.runtime.signal?.aborted) throw error;
        // REVOKED is now about a sub-agent that was stopped alone.
        if (!showsErrors && !isRevoked(error)) throw error;
        return new ToolMessage({ content: String(error), tool_call_id: id, name, status: "error" });
      }
    },
  });
  // The first middleware's afterAgent runs last.
  const end = createMiddleware({
    name: "rootfence",
    async afterAgent() {
      const [work, { graph }] = [agent(), runningTask()];
      work.endTurn();
      if (!graph.hasTurns) await graph.finishLater(work);
    },
  });
  return [end, ...((others ?? []).map((other) => under(agent, other)) as unknown as Others), calls];
}

/**
 * Gives each task of a graph's node keys of its own, which stay the same when the task is retried or resumed.
 * In a Runnable, such as a ToolNode, each tool call has its own.
 */
export function fencedNode<Args extends unknown[], T>(node: (...args: Args) => T): (...args: Args) => T;
export function fencedNode<In, Out>(node: Runnable<In, Out>): (state: In, config?: RunnableConfig) => Promise<Out>;
export function fencedNode(node: Runnable | ((...args: unknown[]) => unknown)): (...args: never[]) => unknown {
  return (...args: unknown[]) => {
    if (!Runnable.isRunnable(node)) {
      const names = outsideNames();
      const step = names ? enteredWork().step(...names) : runningTask().newStep(enteredWork());
      step.throwIfEnded();
      return names ? step.run(() => node(...args)) : runningTask().wrappers.run(step, node, args);
    }
    runningTask().hasSteps = true;
    return node.invoke(args[0], args[1] as RunnableConfig);
  };
}

/** Returns a copy of the middleware, which other agents may share, whose hooks each run in a step of the agent. */
function under(agent: () => Work, other: AgentMiddleware): AgentMiddleware {
  const copy = Object.assign(Object.create(other), other);
  for (const name of hooks) {
    const given = other[name] as Hook | { hook: Hook } | undefined;
    if (!given) continue;
    const hook: Hook = (first, ...rest) => {
      const task = runningTask();
      const call = name === "wrapToolCall" ? [first.toolCall?.id ?? ""] : [];
      // A hook inside a retrying middleware may record each attempt, so its writes go on counting.
      const step = task.step(task.graph.forToolCalls(agent()), other.name, name, ...call);
      step.throwIfEnded();
      hookSteps.set(step, task.graph);
      return step.run(() => ("hook" in given ? given.hook : given).call(other, first, ...rest));
    };
    copy[name] = "hook" in given ? { ...given, hook } : hook;
  }
  return copy;
}

function isRevoked(error: unknown): boolean {
  return error instanceof RootfenceError
    ? error.reason === "REVOKED"
    : error instanceof Error && isRevoked(error.cause);
}

// LangChain queues callback handlers, and the calls of a model with maxConcurrency. Its queues start each entry in the
// context of the entry before it, which may be another root's. So an entry is bound to its context when it is added.
type Entry = (...args: unknown[]) => unknown;
const queues: { add(entry: Entry, options: unknown): unknown } = Object.getPrototypeOf(
  Reflect.get(new AsyncCaller({}), "queue"),
);
const add = queues.add;
queues.add = function (entry, options) {
  return add.call(this, AsyncLocalStorage.bind(entry), options);
};
