# mark: fixed
"""A middleware runs a graph that writes, before and after a tool call.

The control runs it twice before the call.
"""

from rig import main

JAVASCRIPT = """
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { createAgent, createMiddleware, tool } from "langchain";
import { fenced, fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

const meter = new StateGraph(MessagesAnnotation).addNode("tick", fencedNode(async ({ messages }) => ({ messages: await order("tick", messages[0].text) }))).addEdge(START, "tick").compile();
const audit = createMiddleware({
  name: "audit",
  async wrapToolCall(request, handler) {
    await meter.invoke({ messages: "first" });
    if (control) await meter.invoke({ messages: "second" });
    const result = await handler(request);
    if (!control) await meter.invoke({ messages: "second" });
    return result;
  },
});
const model = await langchainModel((results) => (results ? [] : [["buy", {}]]));
const buyer = createAgent({ model, tools: [tool(() => order("tea"), { name: "buy", schema: z.object({}) })], middleware: fenced("buyer", [audit]) });
await main(() => inRun(() => buyer.invoke({ messages: "shop" })).then(() => "done"));
"""

PYTHON = """
from langchain.agents import create_agent
from langchain.agents.middleware import wrap_tool_call
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced, fenced_node
from shared import *

meter = StateGraph(MessagesState).add_node("tick", fenced_node(lambda state: {"messages": order("tick", state["messages"][0].text)})).add_edge(START, "tick").compile()

@wrap_tool_call
def audit(request, handler):
    meter.invoke({"messages": "first"})
    if CONTROL:
        meter.invoke({"messages": "second"})
    result = handler(request)
    if not CONTROL:
        meter.invoke({"messages": "second"})
    return result

def buy(item: str):
    "Order an item."
    return order(item)

buyer = create_agent(scripted(lambda results: [] if results else [("buy", "tea")]), [buy], middleware=fenced("buyer", [audit]))

def whole():
    with run():
        return buyer.invoke({"messages": "shop"})["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["tea", "tick", "tick"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
