# mark: fixed
"""A node orders two items side by side, and waits. An edit of the state puts a third item before them.

The control orders one after the other.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
async function buy({ item }) {
  if (control) for (const each of item) await order(each);
  else await Promise.all(item.map((each) => order(each)));
  interrupt("is that all?");
  return {};
}
const graph = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: ["milk", "tea"] }, config));
  await graph.updateState(config, { item: ["bread", "milk", "tea"] });
  await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
  return "done";
});
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}
import asyncio

async def buy(state):
    orders = [apost(item, body=item) for item in state["item"]]
    [await each for each in orders] if CONTROL else await asyncio.gather(*orders)
    interrupt("is that all?")

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

async def whole():
    async with run():
        await graph.ainvoke({"item": ["milk", "tea"]}, config)
    await graph.aupdate_state(config, {"item": ["bread", "milk", "tea"]})
    async with run():
        await graph.ainvoke(Command(resume="yes"), config)
    return "done"

main(lambda: asyncio.run(whole()))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["bread", "milk", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
