# mark: fixed
"""A node orders an item, and its conditional edge, which is wrapped too, sends a note. The control leaves the edge bare."""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, END, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
async function buy() {
  await order("tea");
  return {};
}
async function route() {
  await order("a note");
  return END;
}
const graph = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy")
  .addConditionalEdges("buy", control ? route : fencedNode(route)).compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ item: "" }, config)).then(() => "done"));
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
def buy(_):
    order("tea")

def route(_):
    order("a note")
    return END

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy")
graph = graph.add_conditional_edges("buy", route if CONTROL else fenced_node(route)).compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, config)
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "a note"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
