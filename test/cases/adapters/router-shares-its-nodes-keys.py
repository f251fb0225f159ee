# mark: fixed
"""In a graph with a checkpointer, a fenced node writes, and then the function of its conditional edge writes.

The control has no checkpointer.
"""

from rig import main

JAVASCRIPT = """
import { END, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
const graph = new StateGraph(MessagesAnnotation)
  .addNode("buy", fencedNode(async () => ({ messages: await order("tea") })))
  .addEdge(START, "buy")
  .addConditionalEdges("buy", async () => (await order("audit"), END))
  .compile(control ? {} : { checkpointer: new MemorySaver() });
await main(async () => (await inRun(() => graph.invoke({ messages: "shop" }, config))).messages.at(-1).text);
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}
graph = StateGraph(MessagesState).add_node("buy", fenced_node(lambda state: {"messages": order("tea")}))
graph.add_edge(START, "buy").add_conditional_edges("buy", lambda state: order("audit") and END)

def whole():
    with run():
        return graph.compile(None if CONTROL else InMemorySaver()).invoke({"messages": "shop"}, config)["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["audit", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
