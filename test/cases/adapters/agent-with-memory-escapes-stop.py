# mark: fixed
"""A node's agent has a checkpointer of its own, and is stopped. The node's retry gives it another input.

The control gives it the same input.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report } from "./shared.mjs";

const buy = tool(async () => (await report("rogue buys"), order("gin")), { name: "buy", schema: z.object({}) });
const rogue = createAgent({ model: await langchainModel((results) => (results ? [] : [["buy", {}]])), tools: [buy], checkpointer: true, middleware: fenced("rogue") });
let attempts = 0;
const shop = () => rogue.invoke({ messages: `attempt ${control ? 0 : attempts++}` });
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

def buy(item: str):
    "Order an item."
    report("rogue buys")
    return order(item)

rogue = create_agent(scripted(lambda results: [] if results else [("buy", "gin")]), [buy], checkpointer=True, middleware=fenced("rogue"))
attempts = iter(range(9))

def shop(state):
    return rogue.invoke({"messages": f"attempt {0 if CONTROL else next(attempts)}"})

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

        def stop():
            rig.on.clear()
            rogue = rig.carriers(name, "rogue")[0]["id"]
            assert "acknowledged" in rig.cli("revoke", "--carrier", rogue, "--reason", "a test", "--yes", "--out", name)

        rig.reset()
        rig.on["rogue buys"] = stop
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= "gin" in rig.orders
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
        saw.append(f"the stopped agent has {len(rig.carriers(name, 'rogue'))} carriers")
    return wrong, "; ".join(saw)


main(play)
