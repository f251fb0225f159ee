# mark: fixed
"""A node orders a list's items and waits. A person takes the first item off the list, and resumes.

The control takes the last item off.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
async function shop({ items }) {
  for (const item of items) await order(item);
  return interrupt("right?"), { items };
}
const graph = new StateGraph(Annotation.Root({ items: Annotation() })).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ items: ["tea", "milk"] }, config));
  await graph.updateState(config, { items: [control ? "tea" : "milk"] });
  return inRun(() => graph.invoke(new Command({ resume: "yes" }), config)).then(() => "done");
});
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}

def shop(state):
    for item in state["items"]:
        order(item)
    interrupt("right?")

graph = StateGraph(TypedDict("Cart", {"items": list})).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"items": ["tea", "milk"]}, config)
    graph.update_state(config, {"items": ["tea" if CONTROL else "milk"]})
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
        wrong |= rig.orders != ["tea", "milk"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
