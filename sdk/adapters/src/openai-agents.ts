// The adapter for the OpenAI Agents SDK.
// It leaves tools as they are, because the SDK checks an approval against parsed arguments only for its own `invoke`.
import type { Agent, AgentOutputType, RunContext } from "@openai/agents";
import { current, RootfenceError, type Work } from "rootfence";

const adapted = new WeakSet<object>();
/** By context, the agents that may be handed the work back, each with its caller. They finish with the last agent. */
const aside = new WeakMap<object, Map<Work, Work>>();

/** Gives the agent a carrier in each run, delegation or hand-off that reaches it. It changes and returns the agent. */
export function fenced<Context, Output extends AgentOutputType>(agent: Agent<Context, Output>): Agent<Context, Output> {
  if (adapted.has(agent)) return agent;
  adapted.add(agent);

  // Agents that are used as tools share their caller's context, so the caller's work tells them apart.
  const started = new WeakMap<Work, WeakMap<RunContext<Context>, Work>>();
  const workOf = (context: RunContext<Context>) => {
    const caller = current();
    const byContext = started.get(caller) ?? new WeakMap<RunContext<Context>, Work>();
    const work = byContext.get(context) ?? caller.agent(agent.name);
    started.set(caller, byContext.set(context, work));
    return work;
  };

  // The runner awaits this before each call of the model.
  const getSystemPrompt = agent.getSystemPrompt.bind(agent);
  agent.getSystemPrompt = async (context) => {
    await workOf(context).beforeModel();
    return getSystemPrompt(context);
  };
  agent.on("agent_tool_start", (context, tool, { toolCall }) => {
    // The restored call would get the agent's second carrier here, and its first after a crash, so it could act twice.
    if (started.get(current())?.has(context) === false) {
      throw new RootfenceError("INVALID", "the agent has run here before; resume a saved state in its own runs.run");
    }
    const id = "callId" in toolCall ? toolCall.callId : toolCall.id;
    workOf(context)
      .step(tool.name, id ?? "")
      .enter();
  });
  agent.on("agent_handoff", (context, next) => {
    if (!reachable(next).has(agent)) void workOf(context).finish();
    else aside.set(context, (aside.get(context) ?? new Map<Work, Work>()).set(workOf(context), current()));
  });
  agent.on("agent_end", (context) => {
    void workOf(context).finish();
    for (const [work, caller] of aside.get(context) ?? []) if (caller === current()) void work.finish();
  });
  return agent;
}

interface Handing {
  handoffs: (Handing | { agent: Handing })[];
}

function reachable(from: Handing): Set<Handing> {
  const found = new Set([from]);
  for (const { handoffs } of found) for (const next of handoffs) found.add("agent" in next ? next.agent : next);
  return found;
}
