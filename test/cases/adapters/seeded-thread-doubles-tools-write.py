# mark: fixed
"""A new thread gets its messages from an edit of the state. Its wrapped ToolNode orders, fails once, and is retried.

The control gives the messages as the thread's input.
"""

from rig import main

JAVASCRIPT = """
import { AIMessage } from "@langchain/core/messages";
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { tool } from "langchain";
import { fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, main, order } from "./shared.mjs";

let failures = 1;
async function shop() {
  await order("tea");
  if (failures-- > 0) throw new Error("the mail server is away");
  return "bought";
}
const tools = new ToolNode([tool(shop, { name: "buy", schema: z.object({}) })], { handleToolErrors: false });
const graph = new StateGraph(MessagesAnnotation)
  .addNode("tools", fencedNode(tools), { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "tools").compile({ checkpointer: new MemorySaver() });
const config = { configurable: { thread_id: "1" } };
const start = { messages: [new AIMessage({ content: "", tool_calls: [{ id: "1", name: "buy", args: {} }] })] };
await main(() => inRun(async () => {
  if (!control) await graph.updateState(config, start, START);
  await graph.invoke(control ? start : null, config);
  return "done";
}));
"""

PYTHON = """
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

failures = [ConnectionError("the mail server is away")]

def buy():
    "Order tea."
    order("tea")
    if failures:
        raise failures.pop()
    return "bought"

retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("tools", fenced_node(ToolNode([buy])), retry_policy=retry)
graph = graph.add_edge(START, "tools").compile(InMemorySaver())
config = {"configurable": {"thread_id": "1"}}
start = {"messages": [AIMessage("", tool_calls=[{"id": "1", "name": "buy", "args": {}}])]}

def whole():
    with run():
        if not CONTROL:
            graph.update_state(config, start, START)
        graph.invoke(start if CONTROL else None, config)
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
