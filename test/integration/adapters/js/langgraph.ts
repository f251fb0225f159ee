// A graph's node runs a planner, whose tool runs a buyer.
import { BaseChatModel } from "@langchain/core/language_models/chat_models";
import { AIMessage, type BaseMessage } from "@langchain/core/messages";
import {
  Command,
  interrupt,
  isInterrupted,
  MemorySaver,
  MessagesAnnotation,
  START,
  StateGraph,
} from "@langchain/langgraph";
import { createAgent, tool, toolRetryMiddleware } from "langchain";
import { current } from "rootfence";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { ask, env, inRun, main, order, report } from "./rig.js";

class Scripted extends BaseChatModel {
  constructor(readonly agent: string) {
    super({});
  }
  _llmType() {
    return "scripted";
  }
  override bindTools() {
    return this;
  }
  async _generate(messages: BaseMessage[]) {
    const tool_calls = await ask(
      this.agent,
      messages.map(({ content }) => content),
    );
    const text = tool_calls.length > 0 ? "" : `${this.agent}-done`;
    return { generations: [{ text, message: new AIMessage({ content: text, tool_calls }) }] };
  }
}

const schema = z.object({ input: z.string() });
const failing = new Set(env.MODE === "tool retried" ? ["tea/0"] : []);
const others = failing.size > 0 ? [toolRetryMiddleware({ initialDelayMs: 0 })] : [];
const orders = tool(
  async ({ input }) => {
    const answer = await order(input);
    if (failing.delete(input)) throw new Error("a passing fault");
    // The tool runs again from its start when the thread is resumed.
    if (env.MODE === "again" && input.startsWith("tea")) interrupt("go on?");
    return answer;
  },
  { name: "order", schema },
);
async function buy(item: string) {
  const middleware = fenced(env.MODE === "two turns" ? "buyer" : `buyer ${item}`, others);
  const buyer = createAgent({ model: new Scripted("buyer"), tools: [orders], middleware });
  return (await buyer.invoke({ messages: item })).messages.at(-1)?.text;
}
const buys = tool(async ({ input }) => (await Promise.all(input.split(" ").map(buy))).join(), {
  name: "buyer",
  schema,
});
const planner = createAgent({ model: new Scripted("planner"), tools: [buys], middleware: fenced("planner") });

const ticket = (text: string) =>
  fencedNode(async () => {
    await current().commit("tickets", text, { key: text });
    return {};
  });
const checkpointer = new MemorySaver();
const graph = new StateGraph(MessagesAnnotation)
  .addNode("open", ticket("open"))
  .addNode("plan", planner.graph)
  .addNode("close", ticket("close"))
  .addEdge(START, "open")
  .addEdge("open", "plan")
  .addEdge("plan", "close")
  .compile({ checkpointer });
const config = { configurable: { thread_id: "thread" } };

async function twoTurns() {
  await buy("tea");
  await report("answered");
  return buy("rum");
}

await main(async () => {
  if (env.MODE === "two turns") return inRun(twoTurns);
  let state = await inRun(() => graph.invoke({ messages: "shop" }, config));
  while (isInterrupted(state)) {
    await report("paused");
    state = await inRun(() => graph.invoke(new Command({ resume: true }), config));
  }
  for await (const saved of checkpointer.list(config)) console.log(JSON.stringify(saved));
  return state.messages.at(-1)?.text;
});
