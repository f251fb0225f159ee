// The adapter for Vercel's AI SDK.
import { type ModelMessage, ToolLoopAgent, type ToolLoopAgentSettings, type ToolSet } from "ai";
import { current, type Work } from "rootfence";

type Settings = Pick<ToolLoopAgentSettings<never, ToolSet>, "tools" | "prepareStep" | "onEnd" | "onFinish">;
type Call = { prompt?: string | ModelMessage[]; messages?: ModelMessage[] };

/** By caller and by the approval's id, the agents that have asked for one. */
const waiting = new WeakMap<Work, Map<string, Work>>();

/** Returns a `generateText` or `streamText` that gives each of its calls a carrier with this name. */
export function fenced<Generate extends (settings: never) => unknown>(name: string, generate: Generate): Generate {
  return ((call: Settings & Call) => generate(withCarrier(name, call, call) as never)) as unknown as Generate;
}

/** Gives each call of the agent a carrier, which is named by the agent's id. It changes and returns the agent. */
export function fencedAgent<Agent extends { version: "agent-v1"; settings: object }>(agent: Agent): Agent {
  const plain = agent as unknown as ToolLoopAgent<never, ToolSet>;
  const once = (call: Call) =>
    new ToolLoopAgent<never, ToolSet>({ ...plain.settings, ...withCarrier(plain.id ?? "agent", plain.settings, call) });
  plain.generate = async (call) => once(call).generate(call);
  plain.stream = async (call) => once(call).stream(call);
  return agent;
}

function withCarrier(name: string, settings: Settings, call: Call): Settings {
  const caller = current();
  const askers = waiting.get(caller) ?? new Map<string, Work>();
  waiting.set(caller, askers);
  // With a second carrier, the approved call would get other keys here than in a run that resumes from its messages.
  const agent = askers.get(approvalIn(call) ?? "") ?? caller.agent(name);
  const { tools, prepareStep, onFinish, onEnd = onFinish } = settings;
  return {
    ...settings,
    tools: tools && Object.fromEntries(Object.entries(tools).map(([key, tool]) => [key, stepped(agent, tool)])),
    async prepareStep(step) {
      await agent.beforeModel();
      return prepareStep?.(step);
    },
    async onEnd(end) {
      for (const part of end.finalStep.content) {
        if (part.type === "tool-approval-request") askers.set(part.approvalId, agent);
      }
      // A call without a result waits for a person or a browser.
      const answered = end.finalStep.content.filter(({ type }) => type === "tool-result" || type === "tool-error");
      if (end.finishReason !== "error" && answered.length >= end.finalStep.toolCalls.length) await agent.finish();
      await onEnd?.(end);
    },
  };
}

function approvalIn({ prompt, messages }: Call): string | undefined {
  const last = (Array.isArray(prompt) ? prompt : messages)?.at(-1);
  if (last?.role !== "tool") return undefined;
  return last.content.find((part) => part.type === "tool-approval-response")?.approvalId;
}

function stepped(agent: Work, tool: ToolSet[string]): ToolSet[string] {
  const execute = tool.execute?.bind(tool);
  if (!execute) return tool;
  const inStep: typeof execute = (input, options) => {
    // Some models use one call id in every turn, so the number of results before the call is a part.
    const parts = options.messages.flatMap((message) => (message.role === "tool" ? message.content : []));
    const step = agent.step(parts.filter(({ type }) => type === "tool-result").length, options.toolCallId);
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
