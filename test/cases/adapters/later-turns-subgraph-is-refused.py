# mark: fixed
"""A subgraph with memory waits in each of two turns, under a delegate that is named after the turn. Each call of the whole
graph has a delegate of its own too. No subgraph is resumed under another owner, so none may be refused.

With --control the names stay the same.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const graphOf = (node) => new StateGraph(Annotation.Root({ item: Annotation() })).addNode("node", node).addEdge(START, "node");
const under = (name, body) => current().delegate(control ? "same" : name, body);
const buyer = graphOf(async ({ item }) => (interrupt("right?"), await order(item), {})).compile({ checkpointer: true });
const graph = graphOf((state) => under(state.item, () => buyer.invoke(state))).compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const inputs = ["tea", "milk"].flatMap((item) => [{ item }, new Command({ resume: "yes" })]);
  for (const [call, input] of inputs.entries()) {
    await inRun(() => under(`call ${call}`, () => graph.invoke(input, { configurable: { thread_id: "1" } })));
  }
  return "done";
});
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
import rootfence.langgraph
from shared import *

def graph_of(node):
    return StateGraph(TypedDict("State", {"item": str})).add_node("node", node).add_edge(START, "node")

def under(name):
    return current().delegate("same" if CONTROL else name)

def buy(state):
    interrupt("right?")
    order(state["item"])

def shop(state):
    with under(state["item"]):
        buyer.invoke(state)

buyer, graph = graph_of(buy).compile(True), graph_of(shop).compile(InMemorySaver())

def whole():
    for call, input in enumerate([{"item": "tea"}, Command(resume="yes"), {"item": "milk"}, Command(resume="yes")]):
        with run(), under(f"call {call}"):
            graph.invoke(input, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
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
