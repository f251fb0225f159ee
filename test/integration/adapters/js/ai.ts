// A planner's tool runs a buyer, whose tool is a generator.
import {
  generateText,
  isStepCount,
  type ModelMessage,
  simulateStreamingMiddleware,
  streamText,
  ToolLoopAgent,
  tool,
  wrapLanguageModel,
} from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { fenced, fencedAgent } from "rootfence/ai";
import { z } from "zod";
import { ask, env, inRun, main, order, report, variant } from "./rig.js";

function scripted(agent: string) {
  const model = new MockLanguageModelV4({
    async doGenerate({ prompt }) {
      const calls = (await ask(agent, prompt)).map(({ id, name, args }) => ({
        type: "tool-call" as const,
        toolCallId: agent === "buyer" ? "the same in each turn" : id,
        toolName: name,
        input: JSON.stringify(args),
      }));
      return {
        content: calls.length > 0 ? calls : [{ type: "text", text: `${agent}-done` }],
        finishReason: { unified: calls.length > 0 ? "tool-calls" : "stop", raw: undefined },
        usage: {
          inputTokens: { total: 0, noCache: 0, cacheRead: 0, cacheWrite: 0 },
          outputTokens: { total: 0, text: 0, reasoning: 0 },
        },
        warnings: [],
      };
    },
  });
  return wrapLanguageModel({ model, middleware: simulateStreamingMiddleware() });
}

const telemetry = { isEnabled: false };
const inputSchema = z.object({ input: z.string() });
const orders = tool({
  inputSchema,
  async *execute({ input }) {
    yield "ordering";
    yield await order(input);
  },
});
const buyer = (item: string) =>
  fencedAgent(
    new ToolLoopAgent({ id: `buyer ${item}`, model: scripted("buyer"), tools: { order: orders }, telemetry }),
  );
const buys = tool({
  inputSchema,
  needsApproval: env.MODE === "again",
  execute: async ({ input: prompt }) =>
    (await (variant === "stream" ? buyer(prompt).stream({ prompt }) : buyer(prompt).generate({ prompt }))).text,
});
const messages: ModelMessage[] = [{ role: "user", content: "shop" }];
const settings = { model: scripted("planner"), tools: { buyer: buys }, stopWhen: isStepCount(20), messages, telemetry };

async function turn() {
  const result =
    variant === "stream" ? fenced("planner", streamText)(settings) : await fenced("planner", generateText)(settings);
  return { text: await result.text, content: await result.content, said: await result.responseMessages };
}

await main(async () => {
  const { text, content, said } = await inRun(turn);
  if (env.MODE !== "again") return text;
  await report("paused");
  const approvals = content
    .filter((part) => part.type === "tool-approval-request")
    .map(({ approvalId }) => ({ type: "tool-approval-response" as const, approvalId, approved: true }));
  messages.push(...said, { role: "tool", content: approvals });
  console.log(JSON.stringify([messages, await inRun(turn)]));
  return (await inRun(turn)).text;
});
