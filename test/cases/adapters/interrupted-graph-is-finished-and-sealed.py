# mark: fixed
"""A fenced node asks for an approval with interrupt(). The root is long-lived, and seals before the approval comes."""

from rig import CONTROL, main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { inRun, main, order, report } from "./shared.mjs";

const buy = fencedNode(async () => ({ messages: interrupt("buy tea?") ? await order("tea") : "no" }));
const graph = new StateGraph(MessagesAnnotation).addNode("buy", buy).addEdge(START, "buy").compile({ checkpointer: new MemorySaver() });
const config = { configurable: { thread_id: "1" } };
await main(async () => {
  await inRun(() => graph.invoke({ messages: "shop" }, config));
  await report("waiting");
  return (await inRun(() => graph.invoke(new Command({ resume: true }), config))).messages.at(-1).text;
});
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced_node
from shared import *

def buy(state):
    return {"messages": order("tea") if interrupt("buy tea?") else "no"}

graph = StateGraph(MessagesState).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())
config = {"configurable": {"thread_id": "1"}}

def whole():
    with run():
        graph.invoke({"messages": "shop"}, config)
    report("waiting")
    with run():
        return graph.invoke(Command(resume=True), config)["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        token, marks = rig.root(name), []

        def waiting():
            marks.append(rig.carriers(name, "run")[0].get("finished", False))
            if not CONTROL:
                rig.age(name, token)

        rig.reset()
        rig.on["waiting"] = waiting
        result = start(source, TOKEN=token).result()
        wrong |= rig.orders != ["tea"]
        saw.append(
            f"{name}: finished while waiting: {marks[0]}, the approved run got {result}, the API has {rig.orders}"
        )
    return wrong, "; ".join(saw)


main(play)
