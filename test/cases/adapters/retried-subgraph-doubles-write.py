# mark: fixed
"""A graph with a checkpointer has a subgraph as a node, with a retry policy. The subgraph's second node fails once.

The control has the retry policy on the node that fails.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

let faults = 1;
const retry = { retryPolicy: { initialInterval: 10 } };
const shop = new StateGraph(MessagesAnnotation)
  .addNode("buy", fencedNode(async () => ({ messages: await order("tea") })))
  .addNode("wrap", fencedNode(async () => {
    if (faults--) throw new Error("a passing fault");
    return { messages: "wrapped" };
  }), control ? retry : {})
  .addEdge(START, "buy")
  .addEdge("buy", "wrap")
  .compile();
const graph = new StateGraph(MessagesAnnotation).addNode("shop", shop, retry).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => (await inRun(() => graph.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } }))).messages.at(-1).text);
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

faults = [ConnectionError("a passing fault")]

def buy(state):
    order("tea")

def wrap(state):
    if faults:
        raise faults.pop()
    return {"messages": "wrapped"}

retry = RetryPolicy(initial_interval=0.01)
shop = StateGraph(MessagesState).add_node("buy", fenced_node(buy))
shop.add_node("wrap", fenced_node(wrap), retry_policy=retry if CONTROL else None)
shop = shop.add_edge(START, "buy").add_edge("buy", "wrap").compile()
graph = StateGraph(MessagesState).add_node("shop", shop, retry_policy=retry).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    with run():
        return graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": "1"}})["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= len(rig.orders) > 1
        saw.append(f"{name}: the graph got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
