# mark: fixed
"""A node runs two agents with checkpoints, each in a named delegate. The second orders, and waits for a person.
A new process resumes the thread: without the first agent, or in the other order. That must be refused with no order,
and a resumption with both in their order must then go on.

The control keeps both agents and their order.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { readFileSync, writeFileSync } from "node:fs";
import { deserialize, serialize } from "node:v8";
import { createAgent, tool } from "langchain";
import { current } from "rootfence";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { env, inRun, langchainModel, main, order, variant } from "./shared.mjs";

const checkpointer = Object.assign(new MemorySaver(), variant === "resume" && deserialize(readFileSync("saved")));
const model = await langchainModel((results) => (results ? [] : [["buy", {}]]));
async function buy(item) {
  await order(item);
  return item === "milk" ? order(interrupt("more?")) : "bought";
}
async function shop() {
  for (const item of env.ITEMS.split(" ")) {
    const buyer = createAgent({ model, tools: [tool(() => buy(item), { name: "buy", schema: z.object({}) })], middleware: fenced("buyer") });
    await current().delegate(item, () => buyer.invoke({ messages: "shop" }));
  }
}
const graph = new StateGraph(MessagesAnnotation).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer });
await main(async () => {
  await inRun(() => graph.invoke(variant === "resume" ? new Command({ resume: "jam" }) : { messages: "shop" }, { configurable: { thread_id: "1" } }))
    .finally(() => writeFileSync("saved", serialize({ storage: checkpointer.storage, writes: checkpointer.writes })));
  return "done";
});
"""

PYTHON = """
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced, fenced_node
import pathlib, pickle
from shared import *

def buy(item: str):
    "Order an item."
    order(item)
    return order(interrupt("more?")) if item == "milk" else "bought"

def shop(state):
    for item in env["ITEMS"].split():
        buyer = create_agent(scripted(lambda results: [] if results else [("buy", item)]), [buy], middleware=fenced("buyer"))
        with current().delegate(item):
            buyer.invoke({"messages": "shop"})

saver, file = InMemorySaver(), pathlib.Path("saved")
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(saver)

def whole():
    start = {"messages": "shop"}
    if sys.argv[1] == "resume":
        start = Command(resume="jam")
        for name, saved in pickle.loads(file.read_bytes()).items():
            getattr(saver, name).update(saved)
    try:
        with run():
            graph.invoke(start, {"configurable": {"thread_id": "1"}})
    finally:
        file.write_bytes(pickle.dumps({name: dict(getattr(saver, name)) for name in ("storage", "writes", "blobs")}))
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        for number, items in enumerate(["milk", "milk tea"]):
            token = rig.root(f"{name}{number}")
            rig.reset()
            start(source, "begin", TOKEN=token, ITEMS="tea milk").result()
            if not CONTROL:
                refusal = start(source, "resume", TOKEN=token, ITEMS=items).result()
                wrong |= refusal != "INVALID" or rig.orders != ["tea", "milk"]
                saw.append(f"{name}, {items}: the run got {refusal}, and the API has {rig.orders}")
            result = start(source, "resume", TOKEN=token, ITEMS="tea milk").result()
            buyers = len(rig.carriers(f"{name}{number}", "buyer"))
            wrong |= rig.orders != ["tea", "milk", "jam"] or buyers != 2
            saw.append(f"in their order, the run got {result}, with {buyers} buyers, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
