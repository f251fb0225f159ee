// The adapter for the OpenAI Agents SDK.
import type { Agent, AgentOutputType } from "@openai/agents";
import { adapted, isActive, runningTurn, type SomeAgent } from "./openai-turns.js";

/** Has the agent run as its caller's child, which is named after it. It changes and returns the agent. */
export function fenced<Context, Output extends AgentOutputType>(agent: Agent<Context, Output>): Agent<Context, Output> {
  if (adapted.has(agent)) return agent;
  adapted.add(agent);
  gateModel(agent, agent);
  // A tool stays this agent's, even if it is still running after a hand-off.
  agent.on("agent_tool_start", (context) => runningTurn(agent, context).workOf(agent).beforeStep().enter());
  agent.on("agent_handoff", (context, next) => runningTurn(agent, context).start(next));
  agent.on("agent_start", (context) => runningTurn(agent, context).start(agent));
  agent.on("agent_end", (context) => runningTurn(agent, context).end());
  // The next agent is active by the time that a hand-off's other listeners run.
  const emit = agent.emit.bind(agent);
  agent.emit = (type, ...args) =>
    type === "agent_handoff"
      ? runningTurn(agent, args[0] as object)
          .workOf(agent)
          .run(() => emit(type, ...args))
      : emit(type, ...args);
  return agent;
}

/** The runner awaits the prompt before each call of the model. For a SandboxAgent it asks a clone of its own making. */
function gateModel<Context, Output extends AgentOutputType>(agent: SomeAgent, asked: Agent<Context, Output>): void {
  const [getSystemPrompt, clone] = [asked.getSystemPrompt.bind(asked), asked.clone.bind(asked)];
  asked.getSystemPrompt = async (context) => {
    if (asked === agent || isActive(agent)) await runningTurn(agent, context).workOf(agent).beforeModel();
    return getSystemPrompt(context);
  };
  asked.clone = (config) => {
    const copy = clone(config);
    gateModel(agent, copy);
    return copy;
  };
}
