# mark: fixed
"""A node gives its agent a new HumanMessage. The model fails once after the order, and the node is retried.

The control gives the same message as a role and a content.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, HumanMessage, tool } from "langchain";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

let faults = 1;
const model = await langchainModel((results) => {
  if (results && faults-- > 0) throw new Error("a passing fault");
  return results ? [] : [["buy", {}]];
});
const buyer = createAgent({ model, tools: [tool(() => order("tea"), { name: "buy", schema: z.object({}) })], middleware: fenced("buyer") });
const shop = () => buyer.invoke({ messages: [control ? { role: "user", content: "buy tea" } : new HumanMessage("buy tea")] });
const graph = new StateGraph(MessagesAnnotation)
  .addNode("shop", fencedNode(shop), { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } })).then(() => "done", String));
"""

PYTHON = """
from langchain.agents import create_agent
from langchain_core.messages import HumanMessage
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

def shop(state):
    return buyer.invoke({"messages": [{"role": "user", "content": "buy tea"} if CONTROL else HumanMessage("buy tea")]})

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
