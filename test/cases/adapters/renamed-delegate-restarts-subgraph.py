# mark: fixed
"""A node names its delegate after the present request. The delegate's subgraph orders, waits, and is resumed.
The new name would escape a stop of the first, so it must be refused. A resumption under the first name then goes on.

The control keeps the name.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order, report } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
let requests = 0;
const checkout = new StateGraph(State)
  .addSequence({
    buy: fencedNode(async () => (await order("tea"), {})),
    more: fencedNode(async () => (await order(interrupt("more?")), {})),
  })
  .addEdge(START, "buy").compile();
const shop = (state) => current().delegate(`buyer ${control ? 0 : requests++ % 2}`, () => checkout.invoke(state));
const graph = new StateGraph(State).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const invoke = (input) => inRun(() => graph.invoke(input, config));
  await invoke({ item: "" });
  if (!control) await report(await invoke(new Command({ resume: "milk" })).then(() => "done", (error) => error.reason));
  await invoke(new Command({ resume: "milk" }));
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
requests = iter([0, 1, 0])

def buy(state):
    order("tea")

def more(state):
    order(interrupt("more?"))

checkout = StateGraph(State).add_sequence([fenced_node(buy), fenced_node(more)]).add_edge(START, "buy").compile()

def shop(state):
    with current().delegate(f"buyer {0 if CONTROL else next(requests)}"):
        return checkout.invoke(state)

graph = StateGraph(State).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def invoke(input):
    with run():
        graph.invoke(input, config)

def whole():
    invoke({"item": ""})
    if not CONTROL:
        try:
            invoke(Command(resume="milk"))
        except Error as error:
            report(error.reason)
    invoke(Command(resume="milk"))
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "milk"] or result != "done" or rig.events != ([] if CONTROL else ["INVALID"])
        saw.append(f"{name}: the run got {rig.events} and then {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
