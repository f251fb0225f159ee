# mark: fixed
"""The nodes of a graph outside any run each open a run of one name, and call a fenced node or a graph in it.

The control opens one run around the whole graph.
"""

from rig import main

JAVASCRIPT = """
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const buy = fencedNode(async ({ messages }) => ({ messages: await order("tea", messages.length) }));
const shop = new StateGraph(MessagesAnnotation).addNode("buy", buy).addEdge(START, "buy").compile();
const [outer, inner] = control ? [inRun, (body) => body()] : [(body) => body(), inRun];
const call = (state) => inner(() => shop.invoke(state));
const graph = new StateGraph(MessagesAnnotation).addSequence({ a: call, b: call, c: (state) => inner(() => buy(state)) }).addEdge(START, "a");
await main(() => outer(() => graph.compile().invoke({ messages: [] })).then(() => "done"));
"""

PYTHON = """
from contextlib import nullcontext
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

buy = fenced_node(lambda state: {"messages": order("tea", len(state["messages"]))})
shop = StateGraph(MessagesState).add_node("buy", buy).add_edge(START, "buy").compile()
outer, inner = (run, nullcontext) if CONTROL else (nullcontext, run)

def node(body):
    def call(state):
        with inner():
            return body(state)

    return call

def whole():
    graph = StateGraph(MessagesState).add_sequence([("a", node(shop.invoke)), ("b", node(shop.invoke)), ("c", node(buy))])
    with outer():
        graph.add_edge(START, "a").compile().invoke({"messages": []})
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"] * 3
        saw.append(f"{name}: the graph got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
