// For each root in ROOTS, side by side, a buyer orders four items with the framework that the argument names.
// Each keeps its state in a file, so another process can go on with it. shopping.py makes the faults.
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { deserialize, serialize } from "node:v8";
import { current } from "rootfence";
import { z } from "zod";
import { aiModel, connection, env, langchainModel, openaiModel, order, report, runs, variant, withIds } from "./shared.mjs";

const schema = z.object({ item: z.string() });
const fault = "a passing fault";
const inRun = (root, body) => runs.run({ token: env[root], name: "run", services: ["orders"] }, body);
const next = (root, results, last = 4) => (results < last ? [["buy", { item: `${root} ${results}` }]] : []);
const load = (root) => (existsSync(`${root}.state`) ? deserialize(readFileSync(`${root}.state`)) : undefined);
const failing = new Set();

function save(root, state) {
  writeFileSync(`${root}.new`, serialize(state));
  renameSync(`${root}.new`, `${root}.state`);
}

async function buy({ item }) {
  const answer = await order(item);
  const told = await (await fetch(`${env.TEST}/orders`, { method: "POST", body: `after ${item}` })).text();
  if (told === "fail") failing.add(item.split(" ")[0]);
  return answer;
}

function failIfTold(root) {
  if (failing.delete(root)) throw new Error(fault);
}

/** Takes turns, each in a run of its own, until one says that it was the last. */
async function inTurns(root, turn) {
  while (!(await inRun(root, turn).catch((error) => (String(error).includes(fault) ? false : Promise.reject(error)))));
}

const shoppers = {
  async openai(root) {
    const { Agent, RunState, run, tool } = await import("@openai/agents");
    const { fenced } = await import("rootfence/openai-agents");
    const model = await openaiModel((results, input) => (JSON.stringify(input).includes("shop") ? next(root, results) : []));
    const tools = [tool({ name: "buy", description: "", parameters: schema, needsApproval: true, execute: buy })];
    const buyer = fenced(new Agent({ name: "buyer", model, tools }));
    await inTurns(root, async () => {
      if (load(root) === "") return true;
      const state = load(root) && (await RunState.fromString(buyer, load(root)));
      for (const interruption of state?.getInterruptions() ?? []) state.approve(interruption);
      if (!state && !env.OLD) await run(buyer, "hello");
      const result = await run(buyer, state ?? "shop");
      failIfTold(root);
      save(root, result.interruptions.length > 0 ? result.state.toString() : "");
      return load(root) === "";
    });
  },

  async ai(root) {
    const { streamText, tool } = await import("ai");
    const { fenced } = await import("rootfence/ai");
    const model = await aiModel((results, input) => (JSON.stringify(input).includes("shop") ? next(root, results) : []));
    const tools = { buy: tool({ inputSchema: schema, needsApproval: true, execute: buy }) };
    let failure;
    const onError = ({ error }) => void (failure = error);
    const ask = (messages) => fenced("buyer", streamText)({ model, tools, messages, onError, telemetry: { isEnabled: false } });
    await inTurns(root, async () => {
      if (load(root) === "") return true;
      if (!load(root) && !env.OLD) await ask([{ role: "user", content: "hello" }]).text;
      const messages = load(root) ?? [{ role: "user", content: "shop" }];
      const result = ask(messages);
      await result.consumeStream();
      if (failure) throw failure;
      const content = (await result.content)
        .filter(({ type }) => type === "tool-approval-request")
        .map(({ approvalId }) => ({ type: "tool-approval-response", approvalId, approved: true }));
      failIfTold(root);
      save(root, content.length > 0 ? [...messages, ...(await result.responseMessages), { role: "tool", content }] : "");
      return load(root) === "";
    });
  },

  // The agent is a node with a retry policy. A second node orders the last item, and its state is edited while it waits.
  async langgraph(root) {
    const { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } = await import("@langchain/langgraph");
    const { createAgent, tool } = await import("langchain");
    const { fenced, fencedNode } = await import("rootfence/langgraph");
    const checkpointer = new MemorySaver();
    Object.assign(checkpointer, load(root));
    for (const method of ["put", "putWrites"]) {
      checkpointer[method] = async (...args) => {
        const result = await MemorySaver.prototype[method].apply(checkpointer, args);
        save(root, { storage: checkpointer.storage, writes: checkpointer.writes });
        return result;
      };
    }
    const model = await langchainModel((results) => (failIfTold(root), next(root, results, 3)));
    const tools = [tool((input) => buy(input).then(interrupt), { name: "buy", schema })];
    const buyer = createAgent({ model, tools, middleware: fenced("buyer") });
    const close = fencedNode(async () => {
      await current().delegate("clerk", async () => interrupt(await buy({ item: `${root} 3` })));
      failIfTold(root);
      return {};
    });
    const retry = { retryPolicy: { initialInterval: 1, jitter: false } };
    const graph = new StateGraph(MessagesAnnotation)
      .addNode("buyer", buyer.graph, retry)
      .addNode("close", close, retry)
      .addEdge(START, "buyer")
      .addEdge("buyer", "close")
      .compile({ checkpointer });
    const config = { configurable: { thread_id: "1" }, ...(env.OLD && { durability: "sync" }) };
    await inTurns(root, async () => {
      const { createdAt, tasks } = await graph.getState(config);
      const waits = tasks.some(({ interrupts }) => interrupts.length > 0);
      if (waits && tasks[0].name === "close") await graph.updateState(config, { messages: "a new address" });
      await graph.invoke(createdAt ? (waits ? new Command({ resume: "bought" }) : null) : { messages: "shop" }, config);
      return (await graph.getState(config)).tasks.length === 0;
    });
  },

  async bullmq(root) {
    const { Queue, Worker } = await import("bullmq");
    const { fencedProcessor, fencedQueue } = await import("rootfence/bullmq");
    const shop = async () => {
      for (let item = 0; item < 4; item++) {
        await buy({ item: `${root} ${item}` });
        failIfTold(root);
      }
    };
    await inRun(root, () => withIds(fencedQueue(new Queue(root, { connection }))).add("shop", {}, { attempts: 9 }));
    const work = fencedProcessor(runs, () => current().delegate("buyer", shop));
    await new Promise((resolve, reject) => {
      new Worker(root, work, { connection }).on("completed", resolve).on("failed", (job, error) => job.finishedOn && reject(error));
    });
  },
};

for (const root of env.ROOTS.split(",")) {
  shoppers[variant](root).then(
    () => report(`ended ${root} well`),
    (error) => (console.log(error), report(`ended ${root} ${String(error).includes("REVOKED") ? "REVOKED" : "badly"}`)),
  );
}
