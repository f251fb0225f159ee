# mark: fixed
"""A node runs two agents with checkpointers of their own, each in a named delegate. The second waits for a person.
The resumed node skips the first, which must be refused. A resumption with both must then go on.

The control never skips it.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { current } from "rootfence";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report } from "./shared.mjs";

const buy = tool(({ item }) => order(item === "tea" ? item : interrupt("which?")), { name: "buy", schema: z.object({ item: z.string() }) });
let items = ["tea", "milk"];
async function shop() {
  for (const item of items) {
    const model = await langchainModel((results) => (results ? [] : [["buy", { item }]]));
    const buyer = createAgent({ model, tools: [buy], checkpointer: true, middleware: fenced("buyer") });
    await current().delegate(item, () => buyer.invoke({ messages: "shop" }));
  }
}
const graph = new StateGraph(MessagesAnnotation).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const invoke = (input) => inRun(() => graph.invoke(input, { configurable: { thread_id: "1" } }));
  await invoke({ messages: "shop" });
  items = ["milk"];
  if (!control) await report(await invoke(new Command({ resume: "milk" })).then(() => "done", (error) => error.reason));
  items = ["tea", "milk"];
  await invoke(new Command({ resume: "milk" }));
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
    for item in items:
        model = scripted(lambda results: [] if results else [("buy", item)])
        with current().delegate(item):
            create_agent(model, [buy], checkpointer=True, middleware=fenced("buyer")).invoke({"messages": "shop"})

items = ["tea", "milk"]
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def invoke(input):
    with run():
        graph.invoke(input, {"configurable": {"thread_id": "1"}})

def whole():
    invoke({"messages": "shop"})
    if not CONTROL:
        items.remove("tea")
        try:
            invoke(Command(resume="milk"))
        except Error as error:
            report(error.reason)
        items.insert(0, "tea")
    invoke(Command(resume="milk"))
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        buyers = len(rig.carriers(name, "buyer"))
        wrong |= rig.orders != ["tea", "milk"] or buyers != 2 or rig.events != ([] if CONTROL else ["INVALID"])
        saw.append(
            f"{name}: the run got {rig.events} and then {result}, {buyers} buyers have carriers, and the API has {rig.orders}"
        )
    return wrong, "; ".join(saw)


main(play)
