# mark: fixed
"""A node orders two items and waits. The API answers the first with 429. A person takes that item out of the state.

The control has the API accept both.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, END, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
async function buy({ item }) {
  for (const each of item) await order(each);
  interrupt("is that all?");
  return {};
}
const graph = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: [control ? "milk" : "gin", "tea"] }, config));
  await graph.updateState(config, { item: ["tea"] });
  await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
  return "done";
});
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}
def buy(state):
    for item in state["item"]:
        order(item)
    interrupt("is that all?")

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ["milk" if CONTROL else "gin", "tea"]}, config)
    graph.update_state(config, {"item": ["tea"]})
    with run():
        graph.invoke(Command(resume="yes"), config)
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.before_order = lambda request, body: body == "gin" and not request.answer(429, "no more gin today")
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders.count("tea") != 1
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
