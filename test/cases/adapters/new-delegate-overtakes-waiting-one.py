# mark: open
"""A node's first delegate waits for a person. The resumed node runs a new delegate beside it, which reaches its
subgraph first, and must not be refused as a renamed one.

In the control the new delegate comes second.
"""

from rig import main

JAVASCRIPT = """
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const buy = fencedNode(async ({ item }) => void (await order(item), item === "tea" && interrupt("right?")));
const checkout = new StateGraph(State).addNode("buy", buy).addEdge(START, "buy").compile();
async function shop() {
  const [all, entered] = [Promise.withResolvers(), []];
  await Promise.all(items.map((item, place) => current().delegate(item, async () => {
    if (entered.push(item) === items.length) all.resolve();
    await all.promise.then(() => sleep(300 * place));
    await checkout.invoke({ item });
  })));
}
const graph = new StateGraph(State).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
const invoke = (input) => inRun(() => graph.invoke(input, { configurable: { thread_id: "1" } }));
let items = ["tea"];
await main(async () => {
  await invoke({ item: "" });
  items = control ? ["tea", "milk"] : ["milk", "tea"];
  return invoke(new Command({ resume: "yes" })).then(() => "done");
});
"""

PYTHON = """
import asyncio
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})

def buy(state):
    order(state["item"])
    if state["item"] == "tea":
        interrupt("right?")

checkout = StateGraph(State).add_node(fenced_node(buy)).add_edge(START, "buy").compile()

async def shop(state):
    entered = asyncio.Barrier(len(items))

    async def one(item):
        async with current().delegate(item):
            await entered.wait()
            await asyncio.sleep(0.3 * items.index(item))
            await checkout.ainvoke({"item": item})

    await asyncio.gather(*map(one, items))

graph = StateGraph(State).add_node(fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())
items = ["tea"]

async def whole():
    for input in ({"item": ""}, Command(resume="yes")):
        async with run():
            await graph.ainvoke(input, {"configurable": {"thread_id": "1"}})
        items[:] = ["tea", "milk"] if CONTROL else ["milk", "tea"]
    return "done"

main(lambda: asyncio.run(whole()))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "milk"] or result != "done"
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
