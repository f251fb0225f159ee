# mark: open
"""A node runs two agents with checkpointers of their own, each in a named delegate. The second waits for a person.
The resumed node skips the first.

The control runs both again.
"""

from rig import main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { current } from "rootfence";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

const buy = tool(({ item }) => order(item === "tea" ? item : interrupt("which?")), { name: "buy", schema: z.object({ item: z.string() }) });
const items = ["tea", "milk"];
async function shop() {
  for (const item of [...items]) {
    const model = await langchainModel((results) => (results ? [] : [["buy", { item }]]));
    const buyer = createAgent({ model, tools: [buy], checkpointer: true, middleware: fenced("buyer") });
    await current().delegate(item, () => buyer.invoke({ messages: "shop" }));
    if (!control) items.shift();
  }
}
const graph = new StateGraph(MessagesAnnotation).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  for (const input of [{ messages: "shop" }, new Command({ resume: "milk" })]) await inRun(() => graph.invoke(input, { configurable: { thread_id: "1" } }));
  return "done";
});
"""

PYTHON = """
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced, fenced_node
from shared import *

def buy(item: str):
    "Order an item."
    return order(item if item == "tea" else interrupt("which?"))

def shop(state):
    for item in list(items):
        model = scripted(lambda results: [] if results else [("buy", item)])
        with current().delegate(item):
            create_agent(model, [buy], checkpointer=True, middleware=fenced("buyer")).invoke({"messages": "shop"})
        if not CONTROL:
            items.remove(item)

items = ["tea", "milk"]
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    for input in ({"messages": "shop"}, Command(resume="milk")):
        with run():
            graph.invoke(input, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        buyers = len(rig.carriers(name, "buyer"))
        wrong |= rig.orders != ["tea", "milk"] or buyers != 2
        saw.append(f"{name}: the run got {result}, {buyers} buyers have carriers, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
