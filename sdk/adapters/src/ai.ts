// The adapter for Vercel's AI SDK.
import { ToolLoopAgent, type ToolLoopAgentSettings, type ToolSet } from "ai";
import { current, type Work } from "rootfence";

type Settings = Pick<ToolLoopAgentSettings<never, ToolSet>, "tools" | "prepareStep" | "onEnd" | "onFinish">;

/** Returns a `generateText` or `streamText` that gives each of its calls a carrier with this name. */
export function fenced<Generate extends (settings: never) => unknown>(name: string, generate: Generate): Generate {
  return ((settings: Settings) => generate(withCarrier(name, settings) as never)) as unknown as Generate;
}

/** Gives each call of the agent a carrier, which is named by the agent's id. It changes and returns the agent. */
export function fencedAgent<Agent extends { version: "agent-v1"; settings: object }>(agent: Agent): Agent {
  const plain = agent as unknown as ToolLoopAgent<never, ToolSet>;
  const once = () =>
    new ToolLoopAgent<never, ToolSet>({ ...plain.settings, ...withCarrier(plain.id ?? "agent", plain.settings) });
  plain.generate = async (call) => once().generate(call);
  plain.stream = async (call) => once().stream(call);
  return agent;
}

function withCarrier(name: string, settings: Settings): Settings {
  const agent = current().agent(name);
  const { tools, prepareStep, onFinish, onEnd = onFinish } = settings;
  return {
    ...settings,
    tools: tools && Object.fromEntries(Object.entries(tools).map(([key, tool]) => [key, stepped(agent, tool)])),
    async prepareStep(step) {
      await agent.beforeModel();
      return prepareStep?.(step);
    },
    async onEnd(end) {
      // A call without a result waits for a person or a browser.
      const answered = end.finalStep.content.filter(({ type }) => type === "tool-result" || type === "tool-error");
      if (end.finishReason !== "error" && answered.length >= end.finalStep.toolCalls.length) await agent.finish();
      await onEnd?.(end);
    },
  };
}

function stepped(agent: Work, tool: ToolSet[string]): ToolSet[string] {
  const execute = tool.execute?.bind(tool);
  if (!execute) return tool;
  const inStep: typeof execute = (input, options) => {
    // Some models use one call id in every turn.
    const turn = options.messages.filter(({ role }) => role === "assistant").length;
    const step = agent.step(turn, options.toolCallId);
    const result = step.run(() => execute(input, options));
    return result?.[Symbol.asyncIterator] ? within(step, result) : result;
  };
  return { ...tool, execute: inStep } as ToolSet[string];
}

/** A generator runs in the context of whoever asks for its next value. */
function within<T>(step: Work, values: AsyncIterable<T>): AsyncIterable<T> {
  const iterator = values[Symbol.asyncIterator]();
  return {
    [Symbol.asyncIterator]: () => ({
      next: () => step.run(() => iterator.next()),
      return: async (value) => (await step.run(() => iterator.return?.(value))) ?? { done: true, value },
    }),
  };
}
