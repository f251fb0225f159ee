// Uses in which two orders could get one key, one order two keys, or a carrier its finish too early.
import assert from "node:assert/strict";
import { setImmediate } from "node:timers/promises";
import {
  Command,
  interrupt,
  isInterrupted,
  MemorySaver,
  MessagesAnnotation,
  START,
  StateGraph,
} from "@langchain/langgraph";
import * as openai from "@openai/agents";
import * as ai from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { Queue } from "bullmq";
import { current } from "rootfence";
import { fenced as fencedCall } from "rootfence/ai";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { client, env, inRun, main, order, report, runs, variant } from "./rig.js";

openai.setTracingDisabled(true);
const schema = z.object({ input: z.string() });
const tea = () => order("tea");
const orders = (execute: () => Promise<string>, needsApproval = false) =>
  openai.tool({ name: "order", description: "", parameters: schema, execute, needsApproval, errorFunction: null });

/** The script is given the number of results so far, and names the next tools. */
function agent(name: string, script: (results: number) => string[], tools: openai.Tool[] = []) {
  const model: openai.Model = {
    async getResponse({ input }) {
      const results = JSON.stringify(input).split("function_call_result").length - 1;
      const calls = script(results).map((tool, i) => ({
        type: "function_call" as const,
        callId: `${name}-${results}-${i}`,
        name: tool,
        arguments: '{"input": "tea"}',
      }));
      const content = [{ type: "output_text" as const, text: "done" }];
      const done = { type: "message", role: "assistant", status: "completed", content } as const;
      return { usage: new openai.Usage(), output: calls.length > 0 ? calls : [done] };
    },
    getStreamedResponse: () => assert.fail(),
  };
  return fenced(new openai.Agent({ name, model, tools }));
}

/** The model gives both of its calls one id, and the first needs an approval. */
async function approved(resumes: boolean) {
  const model = new MockLanguageModelV4({
    async doGenerate({ prompt }) {
      const toolName = ["order", "again"][prompt.filter(({ role }) => role === "assistant").length];
      const call = { type: "tool-call", toolCallId: "1", toolName, input: '{"input": "tea"}' } as const;
      return {
        content: toolName ? [call] : [{ type: "text", text: "done" }],
        finishReason: { unified: toolName ? "tool-calls" : "stop", raw: undefined },
        usage: {
          inputTokens: { total: 0, noCache: 0, cacheRead: 0, cacheWrite: 0 },
          outputTokens: { total: 0, text: 0, reasoning: 0 },
        },
        warnings: [],
      };
    },
  });
  const tools = {
    order: ai.tool({ inputSchema: schema, needsApproval: true, execute: tea }),
    again: ai.tool({ inputSchema: schema, execute: () => order("tea/2") }),
  };
  const messages: ai.ModelMessage[] = [{ role: "user", content: "shop" }];
  const turn = () => fencedCall("buyer", ai.generateText)({ model, tools, messages, telemetry: { isEnabled: false } });
  await inRun(async () => {
    const { content, responseMessages } = await turn();
    const approvals = content
      .filter((part) => part.type === "tool-approval-request")
      .map(({ approvalId }) => ({ type: "tool-approval-response" as const, approvalId, approved: true }));
    messages.push(...responseMessages, { role: "tool", content: approvals });
    await turn();
  });
  if (resumes) await inRun(turn);
}

/** Returns what the person was asked, and what the nodes heard. The subgraph fails once on the way. */
async function questions(
  byId: boolean | "but first",
  isNested: boolean,
  fails: string,
  buy: (key: string) => unknown,
): Promise<string[]> {
  const asked: string[] = [];
  const heard: string[] = [];
  const failures = new Set([fails]);
  const reach = (place: string) => {
    if (asked.length > 0 && failures.delete(place)) throw new Error(place);
  };
  const answers: Record<string, string> = { draft: "yes", pay: "no", tip: "never" };
  const hear = (question: string) => heard.push(`${question} ${interrupt(question)}`);
  const ask = async () => {
    reach("before");
    hear("draft");
    await buy(`tea/${byId} ${isNested} ${fails}`);
    reach("between");
    hear("pay");
    return {};
  };
  const tip = async () => {
    reach("later");
    hear("tip");
    return {};
  };
  const inner = new StateGraph(MessagesAnnotation).addSequence({ ask, tip }).addEdge(START, "ask").compile();
  const middle = new StateGraph(MessagesAnnotation).addNode("inner", inner).addEdge(START, "inner").compile();
  const graph = new StateGraph(MessagesAnnotation)
    .addNode("shop", isNested ? middle : inner, { retryPolicy: { initialInterval: 10, jitter: false } })
    .addEdge(START, "shop")
    .compile({ checkpointer: new MemorySaver() });
  const config = { configurable: { thread_id: `${byId} ${isNested} ${fails}` } };
  let state: unknown = await graph.invoke({ messages: "shop" }, config);
  while (isInterrupted<string>(state)) {
    const [{ id = "", value = "" }] = state.__interrupt__;
    asked.push(value);
    const hasId = byId === "but first" ? asked.length > 1 : byId;
    state = await graph.invoke(new Command({ resume: hasId ? { [id]: answers[value] } : answers[value] }), config);
  }
  assert.equal(failures.size, 0);
  // Without ids, LangGraph can give an earlier answer.
  if (byId === true) {
    assert.deepEqual([...new Set(asked)], ["draft", "pay", "tip"]);
    assert.deepEqual([...new Set(heard)], ["draft yes", "pay no", "tip never"]);
  }
  return [...asked, ...heard];
}

/** A graph must run in a run just as it does outside, and make its order once. */
async function compareQuestions(byId: boolean | "but first") {
  for (const isNested of [true, false])
    for (const fails of ["between", "later", "before"]) {
      const plain = await questions(byId, isNested, fails, String);
      assert.deepEqual(await inRun(() => questions(byId, isNested, fails, order)), plain);
    }
}

const cases: Record<string, () => Promise<unknown>> = {
  "one-id-in-two-queues": () =>
    inRun(async () => {
      for (const name of ["home", "office"]) {
        const queue = fencedQueue(new Queue(name, { connection: { path: env.REDIS } }));
        await fencedProcessor(runs, tea)(await queue.add("buy", {}, { jobId: "order-17" }));
        await queue.close();
      }
    }),

  // Eight uses of one buyer, whose calls have the same ids, each order three teas at once in two turns.
  async "openai-crowd"() {
    const uses = new Map<string, number>();
    let lines = 0;
    const counted = orders(async () => {
      await setImmediate();
      await current().use(async (token) => uses.set(token, (uses.get(token) ?? 0) + 1));
      return order(`tea/${++lines}`);
    });
    const buyer = agent("buyer", (results) => (results < 6 ? Array(3).fill("order") : []), [counted]);
    const planner = agent("planner", (results) => (results ? [] : Array(4).fill("buyer")), [buyer.asTool({})]);
    await inRun(() => Promise.all([openai.run(planner, "shop"), openai.run(planner, "shop")]));
    assert.deepEqual([...uses.values()], [48]);
  },

  async "openai-restored-in-its-run"() {
    const buyer = agent("buyer", (results) => (results ? [] : ["order"]), [orders(tea, true)]);
    let saved = "";
    const restore = async (text = saved) => openai.run(buyer, await openai.RunState.fromString(buyer, text));
    const refusal = await inRun(async () => {
      const { state, interruptions } = await openai.run(buyer, "shop");
      for (const interruption of interruptions) state.approve(interruption);
      saved = state.toString();
      // The adapter of 0.7.0 saved this field.
      const refusal = await restore(JSON.stringify({ ...state.toJSON(), rootfence: {} })).catch(String);
      await restore();
      await openai.run(buyer, state);
      return refusal;
    });
    await inRun(restore);
    assert.match(String(refusal), /INVALID/);
  },

  async "openai-handed-back"() {
    const desk = agent("desk", (results) => [["transfer_to_clerk"], [], [], ["order"]][results] ?? [], [orders(tea)]);
    const waits = orders(() => report("between").then(String));
    const clerk = agent("clerk", (results) => [results === 1 ? "order" : "transfer_to_desk"], [waits]);
    desk.handoffs.push(clerk);
    clerk.handoffs.push(openai.handoff(desk));
    await inRun(() => openai.run(desk, "shop"));
  },

  "ai-approved": () => approved(false),
  "ai-approved-and-resumed": () => approved(true),

  "retried-subgraph-asks": () => compareQuestions(true).then(() => compareQuestions(false)),
  "answers-without-and-with-ids": () => compareQuestions("but first"),

  async "graph-in-a-job"() {
    const ticket = (token: string) =>
      client.commit("tickets", { token, key: "own", payload: "" }).catch(async (error) => {
        await report("suspended");
        throw error;
      });
    const node = (body: () => Promise<unknown>) => fencedNode(() => body().then(() => ({})));
    const graph = new StateGraph(MessagesAnnotation)
      .addSequence({ buy: node(() => tea().then(() => report("between"))), file: node(() => current().use(ticket)) })
      .addEdge(START, "buy")
      .compile();
    const sealed = await inRun(() => current().job("graph", "1"));
    const attempt = () => runs.runJob(sealed, () => graph.invoke({ messages: "shop" }));
    await attempt().catch(attempt);
  },
};

await main(() => cases[variant]().then(() => "done"));
