# mark: fixed
"""A node orders an item and waits. A person resumes it with a Command that also corrects the item.
The node then waits again, and a plain Command resumes it.

The control makes the correction with an edit of its own.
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
  await order(item);
  interrupt("is that all?");
  interrupt("are you sure?");
  return {};
}
const graph = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: "gin" }, config));
  if (control) await graph.updateState(config, { item: "tea" });
  await inRun(() => graph.invoke(new Command({ resume: "yes", update: control ? undefined : { item: "tea" } }), config));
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
    order(state["item"])
    interrupt("is that all?")
    interrupt("are you sure?")

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": "gin"}, config)
    if CONTROL:
        graph.update_state(config, {"item": "tea"})
    with run():
        graph.invoke(Command(resume="yes", update=None if CONTROL else {"item": "tea"}), config)
    with run():
        graph.invoke(Command(resume="yes"), config)
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= result != "done" or rig.orders != ["gin", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
