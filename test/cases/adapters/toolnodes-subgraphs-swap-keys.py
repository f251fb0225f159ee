# mark: fixed
"""A wrapped ToolNode runs two calls, which each invoke a subgraph. The first call fails once before it invokes its own.

The control writes in the tools themselves.
"""

from rig import main

JAVASCRIPT = """
import { setTimeout as sleep } from "node:timers/promises";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { AIMessage, tool } from "langchain";
import { z } from "zod";
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
const shop = new StateGraph(MessagesAnnotation)
  .addNode("buy", fencedNode(async ({ messages }) => ({ messages: await order(messages[0].text) })))
  .addEdge(START, "buy")
  .compile({ checkpointer: false });
const milk = Promise.withResolvers();
let faults = 1;
async function buy({ item }) {
  if (item === "tea" && faults-- > 0) throw new Error(await milk.promise);
  if (item === "milk") await sleep(300);
  await (control ? order(item) : shop.invoke({ messages: item }));
  return milk.resolve("a passing fault"), "bought";
}
const tools = new ToolNode([tool(buy, { name: "buy", schema: z.object({ item: z.string() }) })], { handleToolErrors: false });
const graph = new StateGraph(MessagesAnnotation)
  .addNode("tools", fencedNode(tools), { retryPolicy: { initialInterval: 1, jitter: false, maxAttempts: 2 } })
  .addEdge(START, "tools")
  .compile({ checkpointer: new MemorySaver() });
const messages = new AIMessage({ content: "", tool_calls: ["tea", "milk"].map((id) => ({ id, name: "buy", args: { item: id } })) });
await main(() => inRun(() => graph.invoke({ messages }, config).then(() => "done").finally(() => sleep(1500))));
"""

PYTHON = """
import threading, time
from langchain_core.messages import AIMessage
from langgraph.prebuilt import ToolNode
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}
shop = StateGraph(MessagesState).add_node("buy", fenced_node(lambda state: {"messages": order(state["messages"][0].text)}))
shop = shop.add_edge(START, "buy").compile(checkpointer=False)
milk, faults = threading.Event(), [ConnectionError("a passing fault")]

def buy(item: str):
    "Order an item."
    if item == "tea" and faults:
        milk.wait()
        raise faults.pop()
    time.sleep(0.3 if item == "milk" else 0)
    order(item) if CONTROL else shop.invoke({"messages": item})
    milk.set()
    return "bought"

graph = StateGraph(MessagesState).add_node("tools", fenced_node(ToolNode([buy])), retry_policy=RetryPolicy(retry_on=ConnectionError))
graph = graph.add_edge(START, "tools").compile(InMemorySaver())

def whole():
    calls = [{"id": item, "name": "buy", "args": {"item": item}} for item in ("tea", "milk")]
    with run():
        return graph.invoke({"messages": AIMessage("", tool_calls=calls)}, config)["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["milk", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
