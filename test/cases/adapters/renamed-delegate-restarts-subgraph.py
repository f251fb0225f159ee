# mark: fixed
"""A node names its delegate after the present request. The delegate's subgraph orders, waits, and is resumed.

The control keeps the name.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
let requests = 0;
const checkout = new StateGraph(State)
  .addSequence({
    buy: fencedNode(async () => (await order("tea"), {})),
    more: fencedNode(async () => (await order(interrupt("more?")), {})),
  })
  .addEdge(START, "buy").compile();
const shop = (state) => current().delegate(`buyer ${control ? 0 : requests++}`, () => checkout.invoke(state));
const graph = new StateGraph(State).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  for (const input of [{ item: "" }, new Command({ resume: "milk" })]) await inRun(() => graph.invoke(input, config));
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
requests = iter(range(9))

def buy(state):
    order("tea")

def more(state):
    order(interrupt("more?"))

checkout = StateGraph(State).add_sequence([fenced_node(buy), fenced_node(more)]).add_edge(START, "buy").compile()

def shop(state):
    with current().delegate(f"buyer {0 if CONTROL else next(requests)}"):
        return checkout.invoke(state)

graph = StateGraph(State).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    for input in ({"item": ""}, Command(resume="milk")):
        with run():
            graph.invoke(input, config)
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "milk"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
