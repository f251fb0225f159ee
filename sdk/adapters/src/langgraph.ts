// The adapter for LangGraph. Names and keys come from the ids of its tasks, which a resumed thread has again.
import { getConfig, isGraphBubbleUp } from "@langchain/langgraph";
import { type AgentMiddleware, createMiddleware, ToolMessage } from "langchain";
import { current, RootfenceError } from "rootfence";

/**
 * Returns the middleware of an agent that gets a carrier each time it is started.
 * The `others` come first, so that a tool call which they retry gets the same keys.
 */
export function fenced<const Others extends readonly AgentMiddleware[] = []>(
  name: string,
  others?: Others,
): readonly [...Others, AgentMiddleware] {
  const agent = () => {
    const { thread, tasks } = place();
    return current().agent(name, JSON.stringify([thread, ...tasks.slice(0, -1)]));
  };
  // LangChain shows a tool's error to the model only if no middleware wraps tool calls. This one must not change that.
  const showsErrors = !others?.some((other) => other.wrapToolCall);
  const middleware = createMiddleware({
    name: "rootfence",
    async wrapModelCall(request, handler) {
      await agent().beforeModel();
      return handler(request);
    },
    async wrapToolCall(request, handler) {
      const { id = "", name } = request.toolCall;
      const step = agent().step(...place().tasks, id);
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
    // An agent that no task has started has one carrier for all of its thread's turns.
    afterAgent: async () => (place().tasks.length > 1 ? agent().finish() : agent().endTurn()),
  });
  return [...((others ?? []) as Others), middleware];
}

/** Gives each task of a graph's node keys of its own, which stay the same when the task is retried or resumed. */
export function fencedNode<Args extends unknown[], T>(node: (...args: Args) => T): (...args: Args) => T {
  return (...args) => {
    const step = current().step(...place().tasks);
    return step.run(() => node(...args));
  };
}

/** The last task is the one that is running. Those before it have started its graph. */
function place(): { thread: unknown; tasks: string[] } {
  const { thread_id, checkpoint_ns } = getConfig().configurable ?? {};
  return { thread: thread_id, tasks: String(checkpoint_ns).split("|") };
}

function isRevoked(error: unknown): boolean {
  return error instanceof RootfenceError
    ? error.reason === "REVOKED"
    : error instanceof Error && isRevoked(error.cause);
}
