# mark: fixed
"""An agent is a graph's node, with LangGraph's default retry policy. An operator stops it before its first write.

The control has no retry policy.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report } from "./shared.mjs";

const model = await langchainModel(async (results) => (await report("model"), results ? [] : [["buy", { item: "tea" }]]));
const buy = tool(({ item }) => order(item), { name: "buy", schema: z.object({ item: z.string() }) });
const buyer = createAgent({ model, tools: [buy], middleware: fenced("buyer") });
const graph = new StateGraph(MessagesAnnotation)
  .addNode("buyer", buyer.graph, control ? {} : { retryPolicy: {} })
  .addEdge(START, "buyer")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => (await inRun(() => graph.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } }))).messages.at(-1).text);
"""

PYTHON = """
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced
from shared import *

def script(results):
    report("model")
    return [] if results else [("buy", "tea")]

def buy(item: str) -> str:
    "Order an item."
    return order(item)

buyer = create_agent(scripted(script), [buy], middleware=fenced("buyer"))
graph = StateGraph(MessagesState).add_node("buyer", buyer, retry_policy=None if CONTROL else RetryPolicy())
graph = graph.add_edge(START, "buyer").compile(InMemorySaver())

def whole():
    with run():
        return graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": "1"}})["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):

        def stop():
            del rig.on["model"]
            (buyer,) = rig.carriers(name, "buyer")
            said = rig.cli("revoke", "--carrier", buyer["id"], "--reason", "a test", "--yes", "--out", name)
            assert "acknowledged" in said

        rig.reset()
        rig.on["model"] = stop
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= bool(rig.orders)
        carriers = len(rig.carriers(name, "buyer"))
        saw.append(
            f"{name}: after the acknowledged stop the API got {rig.orders}, the run {result}, buyers: {carriers}"
        )
    return wrong, "; ".join(saw)


main(play)
