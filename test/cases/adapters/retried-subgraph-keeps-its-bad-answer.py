# mark: fixed
"""A subgraph asks a model in one node, and its next node raises for a bad answer. The node that invoked it is retried.

In the control the first answer is good.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const answers = control ? ["tea"] : ["nonsense", "tea"];
async function buy({ messages }) {
  if (messages.at(-1).text !== "tea") throw new Error("a bad answer");
  return { messages: await order("tea") };
}
const buyer = new StateGraph(MessagesAnnotation).addSequence({ ask: () => ({ messages: answers.shift() }), buy: fencedNode(buy) }).addEdge(START, "ask").compile();
const shop = () => buyer.invoke({ messages: "choose" });
const graph = new StateGraph(MessagesAnnotation)
  .addNode("shop", fencedNode(shop), { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } })).then(() => "done", String));
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

answers = ["tea"] if CONTROL else ["nonsense", "tea"]

def buy(state):
    if state["messages"][-1].text != "tea":
        raise ConnectionError("a bad answer")
    return {"messages": order("tea")}

buyer = StateGraph(MessagesState).add_sequence([("ask", lambda state: {"messages": answers.pop(0)}), ("buy", fenced_node(buy))]).add_edge(START, "ask").compile()

def shop(state):
    return buyer.invoke({"messages": "choose"})

retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop), retry_policy=retry).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    try:
        with run():
            graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": "1"}})
    except ConnectionError as error:
        return error
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
