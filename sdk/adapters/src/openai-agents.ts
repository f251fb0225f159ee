// The adapter for the OpenAI Agents SDK.
// It leaves a tool's `invoke` as it is, because the SDK checks an approval against parsed arguments only for its own.
import { type Agent, type AgentOutputType, type Tool, tool } from "@openai/agents";
import { followListeners } from "./openai-listeners.js";
import { adapted, inCheck, isActive, runningTurn, type SomeAgent } from "./openai-turns.js";

const checked = new WeakSet<object>();
/** The source of the function that the SDK makes of a boolean `needsApproval`. It knows those by their identity. */
const fixedPolicy = String(
  tool({
    name: "sample",
    description: "",
    parameters: { type: "object", properties: {}, required: [], additionalProperties: false },
    execute() {},
  }).needsApproval,
);

/** Gives the agent a carrier in each run, delegation or hand-off that reaches it. It changes and returns the agent. */
export function fenced<Context, Output extends AgentOutputType>(agent: Agent<Context, Output>): Agent<Context, Output> {
  if (adapted.has(agent)) return agent;
  adapted.add(agent);
  gateModel(agent, agent);
  followListeners(agent);
  agent.on("agent_tool_start", (context, tool, { toolCall }) => {
    const id = "callId" in toolCall ? toolCall.callId : toolCall.id;
    runningTurn(agent, context)
      .toolCall(agent, tool.name, id ?? "")
      .enter();
  });
  agent.on("agent_handoff", (context, next) =>
    runningTurn(agent, context).handOff(agent, next, reachable(next).has(agent)),
  );
  agent.on("agent_start", (context, _agent, input) => runningTurn(agent, context).start(agent, input ?? []));
  agent.on("agent_end", (context) => runningTurn(agent, context).end(agent));
  // The next agent is active by the time that a hand-off's other listeners run.
  const emit = agent.emit.bind(agent);
  agent.emit = (type, ...args) =>
    type === "agent_handoff"
      ? runningTurn(agent, args[0] as object)
          .hooksOf(agent)
          .run(() => emit(type, ...args))
      : emit(type, ...args);
  return agent;
}

/** Copies a frozen tool that `stepChecks` would change. The SDK keeps some of a tool's parts in hidden properties. */
function changeable<Context>(tool: Tool<Context>): Tool<Context> {
  if (tool.type !== "function" || !Object.isFrozen(tool)) return tool;
  const parts = { ...Object.getOwnPropertyDescriptors(tool), ...Object.getOwnPropertyDescriptors({ ...tool }) };
  return Object.create(Object.getPrototypeOf(tool), parts);
}

/** Has the checks that come before a call of the tool run as that call's. For other agents they do as before. */
function stepChecks<Context>(tool: Tool<Context>): void {
  if (tool.type !== "function" || checked.has(tool)) return;
  checked.add(tool);
  const { needsApproval, inputGuardrails } = tool;
  if (String(needsApproval) !== fixedPolicy) {
    tool.needsApproval = (context, input, id) =>
      inCheck(`${tool.name} approval`, id ?? "", () => needsApproval.call(tool, context, input, id));
  }
  if (!inputGuardrails?.length) return;
  tool.inputGuardrails = inputGuardrails.map((guardrail, place) => ({
    ...guardrail,
    run: (data) => inCheck(`${tool.name} guardrail ${place}`, data.toolCall.callId, () => guardrail.run(data)),
  }));
}

/** The runner awaits the prompt before each call of the model. For a SandboxAgent it asks a clone of its own making. */
function gateModel<Context, Output extends AgentOutputType>(agent: SomeAgent, asked: Agent<Context, Output>): void {
  const [getSystemPrompt, clone] = [asked.getSystemPrompt.bind(asked), asked.clone.bind(asked)];
  asked.getSystemPrompt = async (context) => {
    if (asked === agent || isActive(agent)) await runningTurn(agent, context).workOf(agent).beforeModel();
    return getSystemPrompt(context);
  };
  const getAllTools = asked.getAllTools.bind(asked);
  asked.getAllTools = async (...args) => {
    const tools = (await getAllTools(...args)).map(changeable);
    for (const tool of tools) stepChecks(tool);
    return tools;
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
