# mark: fixed
"""A node with a retry policy invokes a subgraph that has `checkpointer=True`. The subgraph orders tea and ends, and then
the node fails once. The guide says that in the subgraph's new beginning an equal write gets its first answer, so there
must be one order. In the control the subgraph has no `checkpointer=True`, and the node fails all the same."""

from rig import main

JAVASCRIPT = """
import { Annotation, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const failures = [new Error("the mail server is away")];
const State = Annotation.Root({ item: Annotation() });
const buy = async () => ({ item: await order("tea") });
const inner = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy")
  .compile(control ? {} : { checkpointer: true });
async function shop(state) {
  const result = await inner.invoke(state);
  if (failures.length) throw failures.pop();
  return result;
}
const graph = new StateGraph(State).addNode("shop", fencedNode(shop), { retryPolicy: { initialInterval: 10 } })
  .addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(() => inRun(async () => (await graph.invoke({ item: "" }, { configurable: { thread_id: "1" } })).item));
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

failures = [ConnectionError("the mail server is away")]

def buy(_):
    return {"item": order("tea")}

def shop(state):
    result = inner.invoke(state)
    if failures:
        raise failures.pop()
    return result

State = TypedDict("State", {"item": object})
inner = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(None if CONTROL else True)
outer = StateGraph(State).add_node("shop", fenced_node(shop), retry_policy=RetryPolicy(initial_interval=0.01))
graph = outer.add_edge(START, "shop").compile(InMemorySaver())

def whole():
    with run():
        return graph.invoke({"item": ""}, {"configurable": {"thread_id": "1"}})["item"]

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the graph gave {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
