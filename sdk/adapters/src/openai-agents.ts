// The adapter for the OpenAI Agents SDK.
// It leaves tools as they are, because the SDK checks an approval against parsed arguments only for its own `invoke`.
import type { Agent, AgentOutputType } from "@openai/agents";
import { adapted, isActive, runningTurn, type SomeAgent } from "./openai-turns.js";

/** Gives the agent a carrier in each run, delegation or hand-off that reaches it. It changes and returns the agent. */
export function fenced<Context, Output extends AgentOutputType>(agent: Agent<Context, Output>): Agent<Context, Output> {
  if (adapted.has(agent)) return agent;
  adapted.add(agent);
  gateModel(agent, agent);
  agent.on("agent_tool_start", (_, tool, { toolCall }) => {
    const id = "callId" in toolCall ? toolCall.callId : toolCall.id;
    runningTurn()
      .toolCall(agent, tool.name, id ?? "")
      .enter();
  });
  agent.on("agent_handoff", (_, next) => runningTurn().handOff(agent, next, reachable(next).has(agent)));
  agent.on("agent_start", (_context, _agent, input) => runningTurn().start(agent, input ?? []));
  agent.on("agent_end", () => runningTurn().end(agent));
  return agent;
}

/** The runner awaits the prompt before each call of the model. For a SandboxAgent it asks a clone of its own making. */
function gateModel<Context, Output extends AgentOutputType>(agent: SomeAgent, asked: Agent<Context, Output>): void {
  const [getSystemPrompt, clone] = [asked.getSystemPrompt.bind(asked), asked.clone.bind(asked)];
  asked.getSystemPrompt = async (context) => {
    if (asked === agent || isActive(agent)) await runningTurn().workOf(agent).beforeModel();
    return getSystemPrompt(context);
  };
  asked.clone = (config) => {
    const copy = clone(config);
    gateModel(agent, copy);
    return copy;
  };
}

interface Handing {
  handoffs: (Handing | { agent: Handing })[];
}

function reachable(from: Handing): Set<Handing> {
  const found = new Set([from]);
  for (const { handoffs } of found) for (const next of handoffs) found.add("agent" in next ? next.agent : next);
  return found;
}
