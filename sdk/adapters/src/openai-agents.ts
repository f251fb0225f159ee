// The adapter for the OpenAI Agents SDK.
// It leaves tools as they are, because the SDK checks an approval against parsed arguments only for its own `invoke`.
import type { Agent, AgentOutputType, RunContext } from "@openai/agents";
import { current, type Work } from "rootfence";

const adapted = new WeakSet<object>();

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
    const id = "callId" in toolCall ? toolCall.callId : toolCall.id;
    workOf(context)
      .step(tool.name, id ?? "")
      .enter();
  });
  agent.on("agent_handoff", (context) => void workOf(context).finish());
  agent.on("agent_end", (context) => void workOf(context).finish());
  return agent;
}
