# mark: fixed
"""A node's tea buyer waits for a person before it orders, and is stopped. The resumed node runs only the milk buyer,
to which LangGraph gives the tea buyer's checkpoints. The saved order of tea must not be sent.

The buyers differ by their delegates, or by their own names. In the control the resumed node runs both again.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { current } from "rootfence";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report, variant } from "./shared.mjs";

const buy = tool(({ item }) => (item === "tea" && interrupt("right?"), order(item)), { name: "buy", schema: z.object({ item: z.string() }) });
const items = ["tea", "milk"];
async function shop() {
  for (const item of items) {
    const model = await langchainModel((results) => (results ? [] : [["buy", { item }]]));
    const buyer = createAgent({ model, tools: [buy], middleware: fenced(variant === "agent" ? item : "buyer") });
    const ask = () => buyer.invoke({ messages: "shop" });
    await (variant === "agent" ? ask() : current().delegate(item, ask)).catch((error) => {
      if (!String(error).includes("REVOKED")) throw error;
    });
  }
}
const graph = new StateGraph(MessagesAnnotation).addNode("shop", shop).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
const invoke = (input) => inRun(() => graph.invoke(input, { configurable: { thread_id: "1" } }));
await main(async () => {
  await invoke({ messages: "shop" });
  await report("waits");
  if (!control) items.shift();
  return invoke(new Command({ resume: "yes" })).then(() => "done");
});
"""

PYTHON = """
from contextlib import nullcontext
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced
from shared import *

def buy(item: str):
    "Order an item."
    if item == "tea":
        interrupt("right?")
    return order(item)

def shop(state):
    for item in items:
        model = scripted(lambda results: [] if results else [("buy", item)])
        try:
            with nullcontext() if by_agent else current().delegate(item):
                create_agent(model, [buy], middleware=fenced(item if by_agent else "buyer")).invoke({"messages": "shop"})
        except Error as error:
            if error.reason != "REVOKED":
                raise

items, by_agent = ["tea", "milk"], sys.argv[1] == "agent"
graph = StateGraph(MessagesState).add_node(shop).add_edge(START, "shop").compile(InMemorySaver())

def invoke(input):
    with run():
        graph.invoke(input, {"configurable": {"thread_id": "1"}})

def whole():
    invoke({"messages": "shop"})
    report("waits")
    if not CONTROL:
        items.remove("tea")
    invoke(Command(resume="yes"))
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        for variant in ("delegate", "agent"):
            root = f"{name}-{variant}"

            def stop(root=root):
                rig.cli("revoke", "--carrier", rig.carriers(root, "tea")[0]["id"], "--reason", "it loops", "--yes")

            rig.reset()
            rig.on["waits"] = stop
            result = start(source, variant, TOKEN=rig.root(root)).result()
            wrong |= (result, rig.orders) != (("done", ["milk"]) if CONTROL else ("INVALID", []))
            saw.append(f"{root}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
