# mark: fixed
"""A node's agent fails after its order. The node's second attempt fails before it reaches the agent, and the third goes on.

The control has no fault in the second attempt.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

let faults = 1;
const model = await langchainModel((results) => {
  if (results && faults-- > 0) throw new Error("a passing fault");
  return results ? [] : [["buy", {}]];
});
const buyer = createAgent({ model, tools: [tool(() => order("tea"), { name: "buy", schema: z.object({}) })], middleware: fenced("buyer") });
let attempts = 0;
function shop() {
  if (++attempts === 2 && !control) throw new Error("another passing fault");
  return buyer.invoke({ messages: "buy tea" });
}
const graph = new StateGraph(MessagesAnnotation)
  .addNode("shop", fencedNode(shop), { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } })).then(() => "done", String));
"""

PYTHON = """
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced, fenced_node
from shared import *

faults = [ConnectionError("a passing fault")]

def script(results):
    if results and faults:
        raise faults.pop()
    return [] if results else [("buy", "tea")]

def buy(item: str):
    "Order an item."
    return order(item)

buyer = create_agent(scripted(script), [buy], middleware=fenced("buyer"))
attempts = []

def shop(state):
    attempts.append(1)
    if len(attempts) == 2 and not CONTROL:
        raise ConnectionError("another passing fault")
    return buyer.invoke({"messages": "buy tea"})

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
