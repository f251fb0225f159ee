// The adapter for Vercel's AI SDK.
import { type ModelMessage, ToolLoopAgent, type ToolLoopAgentSettings, type ToolSet } from "ai";
import { current, RootfenceError, type Work } from "rootfence";
import { within } from "./within.js";

type Settings = Pick<
  ToolLoopAgentSettings<never, ToolSet>,
  "tools" | "toolApproval" | "prepareStep" | "onEnd" | "onFinish"
>;
type PrepareCall = NonNullable<ToolLoopAgentSettings<never, ToolSet>["prepareCall"]>;
type Call = { prompt?: string | ModelMessage[]; messages?: ModelMessage[]; abortSignal?: AbortSignal };

/** For stored data: the adapter of 0.7.0 ended each approval's id with this. */
const oldMark = /-rootfence\d+$/;
const callbackNames = /^(experimental_)?(on[A-Z]|prepare|repair|toModelOutput$|needsApproval$|toolApproval$)/;

/** Returns a `generateText` or `streamText` whose calls run as their caller's child of this name. */
export function fenced<Generate extends (settings: never) => unknown>(name: string, generate: Generate): Generate {
  return ((call: Settings & Call) => {
    const turn = new Turn(name, call);
    return turn.agent.run(() => generate(turn.adapt(call) as never));
  }) as unknown as Generate;
}

/** Has the agent run as its caller's child, which is named by the agent's id. It changes and returns the agent. */
export function fencedAgent<Agent extends { version: "agent-v1"; settings: object }>(agent: Agent): Agent {
  type Plain = ToolLoopAgent<never, ToolSet>;
  const plain = agent as unknown as Plain;
  function once<C extends Call, T>(call: C, begin: (agent: Plain, call: C) => T): T {
    const turn = new Turn(plain.id ?? "agent", call);
    // The agent has answered after its settings' onEnd, so that waits for the call's own too.
    const ends = [plain.settings, call as Settings].map(({ onFinish, onEnd = onFinish }) => onEnd);
    const onEnd: Settings["onEnd"] = async (end) =>
      void (await Promise.allSettled(ends.map(async (each) => each?.(end))));
    const settings = { ...plain.settings, ...turn.adapt({ ...plain.settings, onEnd }) };
    const prepareCall = settings.prepareCall && turn.keepSteps(settings.prepareCall);
    const own = new ToolLoopAgent<never, ToolSet>({ ...settings, prepareCall });
    return turn.agent.run(() => begin(own, turn.bind({ ...call, onEnd: undefined, onFinish: undefined })));
  }
  plain.generate = async (call) => once(call, (own, call) => own.generate(call));
  plain.stream = async (call) => once(call, (own, call) => own.stream(call));
  return agent;
}

/** One call of an agent. */
class Turn {
  readonly agent: Work;

  constructor(name: string, { prompt, messages = [], abortSignal }: Call) {
    const history = Array.isArray(prompt) ? prompt : messages;
    refuseOldApprovals(history.at(-1));
    this.agent = current().agent(name, abortSignal);
    for (const { role, content } of history) {
      if (role !== "assistant" || !Array.isArray(content)) continue;
      for (const part of content) if (part.type === "tool-call") this.agent.setWaiting(part.toolCallId, false);
    }
  }

  adapt(given: Settings): Settings {
    const settings = this.bind(given);
    const { tools, toolApproval, prepareStep, onFinish, onEnd = onFinish } = settings;
    return {
      ...settings,
      tools: tools && Object.fromEntries(Object.entries(tools).map(([key, tool]) => [key, this.#tool(tool)])),
      toolApproval: typeof toolApproval === "object" ? this.bind(toolApproval, /^/) : toolApproval,
      prepareStep: this.#beforeStep(prepareStep),
      onEnd: async (end) => {
        const { content, toolCalls } = end.finalStep;
        // A call without a result waits for a person or a browser, even if another use of this agent answers.
        const results = content.filter((part) => part.type === "tool-result" || part.type === "tool-error");
        const waits = results.length < toolCalls.length;
        for (const { toolCallId } of waits ? toolCalls : []) this.agent.setWaiting(toolCallId, true);
        try {
          await onEnd?.(end);
        } finally {
          if (end.finishReason !== "error" && !waits) await this.agent.answer();
        }
      },
    };
  }

  /** An agent's `prepareCall` may replace the `prepareStep` that `adapt` has given it, or leave it out. */
  keepSteps(prepareCall: PrepareCall): PrepareCall {
    return async (call) => {
      const prepared = (await prepareCall(call)) ?? call;
      if (prepared.prepareStep === call.prepareStep) return prepared;
      return { ...prepared, prepareStep: this.#beforeStep(this.bind(prepared).prepareStep) };
    };
  }

  #beforeStep(prepareStep: Settings["prepareStep"]): Settings["prepareStep"] {
    return async (step) => {
      await this.agent.beforeModel();
      return prepareStep?.(step);
    };
  }

  /** Returns a copy whose callbacks run as the agent. A stream may call them in the context of its reader. */
  bind<T extends object>(settings: T, names = callbackNames): T {
    const callbacks = Object.entries(settings)
      .filter(([name, value]) => names.test(name) && typeof value === "function")
      .map(([name, callback]) => [name, (...args: unknown[]) => this.agent.run(() => callback.apply(settings, args))]);
    return { ...settings, ...Object.fromEntries(callbacks) };
  }

  #tool(tool: ToolSet[string]): ToolSet[string] {
    const execute = tool.execute?.bind(tool);
    if (!execute) return this.bind(tool);
    const asAgent: typeof execute = (input, options) => {
      const result = this.agent.beforeStep().run(() => execute(input, options));
      return result?.[Symbol.asyncIterator] ? within((call) => this.agent.run(call), result) : result;
    };
    return { ...this.bind(tool), execute: asAgent } as ToolSet[string];
  }
}

/** The agent that asked may have had another carrier, whose stop the approved call would escape. */
function refuseOldApprovals(last: ModelMessage | undefined): void {
  const answers = last?.role === "tool" ? last.content : [];
  if (answers.some((part) => part.type === "tool-approval-response" && oldMark.test(part.approvalId))) {
    throw new RootfenceError(
      "INVALID",
      "this approval was asked for with the adapter of 0.7.0, whose agents had other carriers and keys; " +
        "finish its work with that release",
    );
  }
}
