# mark: fixed
"""A node names its delegate after the present request. The delegate's subgraph orders, waits, and is resumed.
That must either go on, or be refused before any write, and go on once the delegate has its first name again.

The control keeps the name.
"""

from rig import main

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
const shop = (state) => current().delegate(`buyer ${control ? 0 : requests++}`, () => checkout.invoke(state));
const graph = new StateGraph(State).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const resume = () => inRun(() => graph.invoke(new Command({ resume: "milk" }), config)).then(() => "done");
  await inRun(() => graph.invoke({ item: "" }, config));
  return resume().catch(async (error) => {
    if (control || error.reason !== "INVALID" || !error.message.includes("the same names")) throw error;
    await report("refused");
    requests = 0;
    return resume();
  });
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

def invoke(input):
    with run():
        graph.invoke(input, config)

def whole():
    global requests
    invoke({"item": ""})
    try:
        invoke(Command(resume="milk"))
    except Error as error:
        if CONTROL or error.reason != "INVALID" or "the same names" not in str(error):
            raise
        report("refused")
        requests = iter([0])
        invoke(Command(resume="milk"))
    return "done"

main(whole)
"""


def play(rig):
    saw, early, wrong = [], [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.on["refused"] = lambda: early.extend(rig.orders[1:])
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "milk"] or bool(early)
        saw.append(f"{name}: after {rig.events} the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
