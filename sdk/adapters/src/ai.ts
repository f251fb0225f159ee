// The adapter for Vercel's AI SDK.
import { createHash } from "node:crypto";
import { generateId, type ModelMessage, ToolLoopAgent, type ToolLoopAgentSettings, type ToolSet } from "ai";
import { current, type Work } from "rootfence";
import { within } from "./within.js";

type Settings = Pick<
  ToolLoopAgentSettings<never, ToolSet>,
  "tools" | "toolApproval" | "prepareStep" | "onEnd" | "onFinish" | "_internal"
>;
type PrepareCall = NonNullable<ToolLoopAgentSettings<never, ToolSet>["prepareCall"]>;
type Call = { prompt?: string | ModelMessage[]; messages?: ModelMessage[]; abortSignal?: AbortSignal };

/** The end of an approval's id, which says which of its caller's agents of that name has asked. */
const ordinalMark = /-rootfence([1-9]\d{0,14})$/;
/** What comes before that mark if a policy has asked. It names the policy's step. */
const policyMark = /-policy([0-9a-f]{16})-rootfence\d+$/;
const callbackNames = /^(experimental_)?(on[A-Z]|prepare|repair|toModelOutput$)/;
/** By caller and by id, the ordinals of the agents that wait for an approval whose id a provider has made. */
const waiting = new WeakMap<Work, Map<string, number>>();

/** Returns a `generateText` or `streamText` that gives each of its calls a carrier with this name. */
export function fenced<Generate extends (settings: never) => unknown>(name: string, generate: Generate): Generate {
  return ((call: Settings & Call) => {
    const turn = new Turn(name, call);
    return turn.hooks.run(() => generate(turn.adapt(call) as never));
  }) as unknown as Generate;
}

/** Gives each call of the agent a carrier, which is named by the agent's id. It changes and returns the agent. */
export function fencedAgent<Agent extends { version: "agent-v1"; settings: object }>(agent: Agent): Agent {
  type Plain = ToolLoopAgent<never, ToolSet>;
  const plain = agent as unknown as Plain;
  function once<C extends Call, T>(call: C, begin: (agent: Plain, call: C) => T): T {
    const turn = new Turn(plain.id ?? "agent", call);
    // The agent is finished after its settings' onEnd, so that waits for the call's own too.
    const ends = [plain.settings, call as Settings].map(({ onFinish, onEnd = onFinish }) => onEnd);
    const onEnd: Settings["onEnd"] = async (end) =>
      void (await Promise.allSettled(ends.map(async (each) => each?.(end))));
    const settings = { ...plain.settings, ...turn.adapt({ ...plain.settings, onEnd }) };
    const prepareCall = settings.prepareCall && turn.keepSteps(settings.prepareCall);
    const own = new ToolLoopAgent<never, ToolSet>({ ...settings, prepareCall });
    return turn.hooks.run(() => begin(own, turn.bind({ ...call, onEnd: undefined, onFinish: undefined })));
  }
  plain.generate = async (call) => once(call, (own, call) => own.generate(call));
  plain.stream = async (call) => once(call, (own, call) => own.stream(call));
  return agent;
}

/** One call of an agent. */
class Turn {
  /** The work of its callbacks and its model. */
  readonly hooks: Work;
  readonly #agent: Work;
  readonly #ordinal: number;
  readonly #waiting: Map<string, number>;
  /** The approval that it brings, which tells it from its carrier's other calls even if their history was trimmed. */
  readonly #approval: string[];
  readonly #resultsAtStart: number;
  readonly #history: ModelMessage[];
  /** The tool results before the model's latest call, counted before `prepareStep` can trim them. */
  #results: number | undefined;
  /** The mark of the policy that has just answered. The SDK makes an approval's id before it asks the next policy. */
  #policyMark = "";
  /** The steps of the policies that have been asked since the model's latest call, each with its tool call. */
  readonly #checks = new Map<Work, string>();

  constructor(name: string, { prompt, messages = [], abortSignal }: Call) {
    const caller = current();
    const history = Array.isArray(prompt) ? prompt : messages;
    this.#waiting = waiting.get(caller) ?? new Map();
    waiting.set(caller, this.#waiting);
    // Under another carrier, an approved call would escape a stop of the agent that asked.
    const approval = answeredRequest(history) ?? "";
    const marked = ordinalMark.exec(approval)?.[1];
    this.#approval = marked ? [approval] : [];
    this.#ordinal = caller.places.ordinal(name, marked ? Number(marked) : this.#waiting.get(approval));
    this.#agent = caller.agent(name, this.#ordinal, abortSignal);
    this.#history = [...history];
    this.#resultsAtStart = resultsIn(history);
    this.hooks = this.#agent.part("hooks", this.#resultsAtStart, ...this.#approval);
  }

  adapt(given: Settings): Settings {
    const settings = this.bind(given);
    const { tools, toolApproval, prepareStep, onFinish, onEnd = onFinish, _internal } = settings;
    return {
      ...settings,
      tools: tools && Object.fromEntries(Object.entries(tools).map(([key, tool]) => [key, this.#stepped(key, tool)])),
      toolApproval: toolApproval && this.#policies(toolApproval),
      _internal: {
        ..._internal,
        generateId: () => `${(_internal?.generateId ?? generateId)()}${this.#policyMark}-rootfence${this.#ordinal}`,
      },
      prepareStep: this.#beforeStep(prepareStep),
      onEnd: async (end) => {
        const { content, toolCalls } = end.finalStep;
        for (const part of content) {
          const isProviders = part.type === "tool-approval-request" && !ordinalMark.test(part.approvalId);
          if (isProviders) this.#waiting.set(part.approvalId, this.#ordinal);
        }
        await this.#endChecks(
          content.flatMap((part) => (part.type === "tool-approval-request" ? part.toolCall.toolCallId : [])),
        );
        // A call without a result waits for a person or a browser.
        const answered = content.filter(({ type }) => type === "tool-result" || type === "tool-error");
        try {
          await onEnd?.(end);
        } finally {
          if (end.finishReason !== "error" && answered.length >= toolCalls.length) await this.#agent.finish();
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
      await this.#endChecks([]);
      await this.#agent.beforeModel();
      this.#results = resultsIn([...step.initialMessages, ...step.responseMessages]);
      return prepareStep?.(step);
    };
  }

  /** Returns a copy whose callbacks run as the agent. A stream may call them in the context of its reader. */
  bind<T extends object>(settings: T): T {
    const callbacks = Object.entries(settings)
      .filter(([name, value]) => callbackNames.test(name) && typeof value === "function")
      .map(([name, callback]) => [name, (...args: unknown[]) => this.hooks.run(() => callback.apply(settings, args))]);
    return { ...settings, ...Object.fromEntries(callbacks) };
  }

  #policies(given: NonNullable<Settings["toolApproval"]>): Settings["toolApproval"] {
    if (typeof given !== "function") {
      return Object.fromEntries(
        Object.entries(given).map(([tool, policy]) => [tool, this.#policy(tool, policy, given)]),
      );
    }
    return (asked) => this.#approvalStep(asked.toolCall.toolName, asked.toolCall.toolCallId).run(() => given(asked));
  }

  #policy<Policy>(tool: string, policy: Policy, owner: object): Policy {
    if (typeof policy !== "function") return policy;
    return ((input: unknown, options: { toolCallId: string }) =>
      this.#approvalStep(tool, options.toolCallId).run(() => policy.call(owner, input, options))) as Policy;
  }

  /** A call's place survives a job's retry. A policy is asked again when the approval comes, whose id names the step. */
  #approvalStep(tool: string, id: string): Work {
    if (this.#results === undefined) {
      const requests = this.#history.map((message) => requestsOf(id, message)).findLast((ids) => ids.length > 0) ?? [];
      const approved = requests.filter((request) => isApproved(request, this.#history.at(-1)));
      const request = approved[this.hooks.places.count(`approval ${id}`) - 1] ?? id;
      return this.#agent.part("approval", policyMark.exec(request)?.[1] ?? request).asCheck();
    }
    const place = this.hooks.places.count(`policy ${this.#results} ${tool}`);
    const name = createHash("sha256")
      .update(JSON.stringify([this.#results, tool, place, ...this.#approval]))
      .digest("hex")
      .slice(0, 16);
    const step = this.#agent.part("approval", name).asCheck();
    this.#policyMark = `-policy${name}`;
    this.#checks.set(step, id);
    return step;
  }

  async #endChecks(waiting: string[]): Promise<void> {
    const ended = [...this.#checks].filter(([, call]) => !waiting.includes(call));
    this.#checks.clear();
    this.#policyMark = "";
    await Promise.all(ended.map(([step]) => step.endCheck()));
  }

  #stepped(name: string, tool: ToolSet[string]): ToolSet[string] {
    const bound = { ...this.bind(tool), needsApproval: this.#policy(name, tool.needsApproval, tool) } as typeof tool;
    const execute = tool.execute?.bind(tool);
    if (!execute) return bound;
    const inStep: typeof execute = (input, options) => {
      const step = this.#step(options.toolCallId);
      const result = step.run(() => execute(input, options));
      return result?.[Symbol.asyncIterator] ? within((call) => step.run(call), result) : result;
    };
    return { ...bound, execute: inStep } as ToolSet[string];
  }

  /** Some models use one id in every turn, or for all the calls of a turn. An approved call precedes the model's. */
  #step(id: string): Work {
    const results = this.#results ?? this.#resultsAtStart;
    const uses = this.#agent.places.count(`call ${results} ${id}`);
    const owner =
      this.#results === undefined ? this.#agent : this.#agent.unsaved(this.#resultsAtStart, ...this.#approval);
    return owner.step(results, id, ...(uses > 1 ? [uses] : []), ...this.#approval);
  }
}

/** Returns the ids of a message's requests to approve a call. Some models use one id for all the calls of a turn. */
function requestsOf(call: string, { role, content }: ModelMessage): string[] {
  if (role !== "assistant" || !Array.isArray(content)) return [];
  return content.flatMap((part) =>
    part.type === "tool-approval-request" && part.toolCallId === call ? part.approvalId : [],
  );
}

function isApproved(request: string, answers: ModelMessage | undefined): boolean {
  const parts = answers?.role === "tool" ? answers.content : [];
  return parts.some((part) => part.type === "tool-approval-response" && part.approvalId === request && part.approved);
}

function resultsIn(messages: ModelMessage[]): number {
  const parts = messages.flatMap((message) => (message.role === "tool" ? message.content : []));
  return parts.filter(({ type }) => type === "tool-result").length;
}

/** If the last message answers requests for approval, it returns one id that stands for all of that model's turn. */
function answeredRequest(messages: ModelMessage[]): string | undefined {
  const last = messages.at(-1);
  const answer = last?.role === "tool" && last.content.find((part) => part.type === "tool-approval-response");
  if (!answer) return undefined;
  const turns = messages.map(({ role, content }) =>
    role === "assistant" && Array.isArray(content)
      ? content.flatMap((part) => (part.type === "tool-approval-request" ? part.approvalId : []))
      : [],
  );
  return (
    turns.findLast((ids) => ids.includes(answer.approvalId))?.find((id) => ordinalMark.test(id)) ?? answer.approvalId
  );
}
