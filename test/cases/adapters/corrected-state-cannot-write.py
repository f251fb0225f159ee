# mark: fixed
"""The API rejects a node's order with 422. A person corrects the state, and resumes the thread.

The control corrects the state before the node's first attempt.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
async function buy({ messages }) {
  if ((await order(messages.at(-1).text)) !== "bought") throw new Error("the API has rejected the order");
  return { messages: "bought" };
}
const graph = new StateGraph(MessagesAnnotation)
  .addSequence({ plan: () => ({ messages: "tae" }), buy: fencedNode(buy) })
  .addEdge(START, "plan")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ messages: "shop" }, { ...config, interruptBefore: control ? ["buy"] : [] })).catch(() => {});
  await graph.updateState(config, { messages: "tea" }, "plan");
  return (await inRun(() => graph.invoke(null, config))).messages.at(-1).text;
});
"""

PYTHON = """
from contextlib import suppress
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}

def buy(state):
    if order(state["messages"][-1].text) != "bought":
        raise ValueError("the API has rejected the order")
    return {"messages": "bought"}

graph = StateGraph(MessagesState).add_sequence([("plan", lambda state: {"messages": "tae"}), ("buy", fenced_node(buy))])
graph = graph.add_edge(START, "plan").compile(InMemorySaver())

def whole():
    with suppress(ValueError), run():
        graph.invoke({"messages": "shop"}, config, interrupt_before=["buy"] if CONTROL else [])
    graph.update_state(config, {"messages": "tea"}, "plan")
    with run():
        return graph.invoke(None, config)["messages"][-1].text

main(whole)
"""


def reject(request, body):
    if body == "tae":
        request.answer(422, "no such item")
    return body == "tae"


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        rig.before_order = reject
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
