# mark: fixed
"""A graph has a model's node and LangGraph's own ToolNode, and waits for an approval before each tool call.

The model orders tea in two turns. The control resumes within one runs.run.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { ToolNode, toolsCondition } from "@langchain/langgraph/prebuilt";
import { tool } from "langchain";
import { fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, variant } from "./shared.mjs";

const model = await langchainModel((results) => (results < 2 ? [["buy", { item: "tea" }]] : []));
const tools = new ToolNode([tool(({ item }, { toolCall }) => order(item, toolCall.id), { name: "buy", schema: z.object({ item: z.string() }) })]);
const graph = new StateGraph(MessagesAnnotation)
  .addNode("model", fencedNode(async ({ messages }) => ({ messages: await model.invoke(messages) })))
  .addNode("tools", variant === "wrapped" ? fencedNode(tools) : tools)
  .addEdge(START, "model")
  .addConditionalEdges("model", toolsCondition)
  .addEdge("tools", "model")
  .compile({ checkpointer: new MemorySaver(), interruptBefore: ["tools"] });

async function turns(within) {
  let state;
  for (const input of [{ messages: "shop" }, null, null]) state = await within(() => graph.invoke(input, { configurable: { thread_id: "1" } }));
  return state.messages.filter(({ type }) => type === "tool").map(({ text }) => text.slice(0, 20)).join();
}
await main(() => (control ? inRun(() => turns((turn) => turn())) : turns(inRun)).catch((error) => error.reason ?? error.name));
"""

PYTHON = """
from contextlib import nullcontext
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, ToolRuntime, tools_condition
from rootfence.langgraph import fenced_node
from shared import *

def buy(item: str, runtime: ToolRuntime) -> str:
    "Order an item."
    return order(item, runtime.tool_call_id)

def model(state):
    return {"messages": scripted(lambda results: [("buy", "tea")] if results < 2 else []).invoke(state["messages"])}

def whole():
    tools = fenced_node(ToolNode([buy])) if sys.argv[1] == "wrapped" else ToolNode([buy])
    graph = StateGraph(MessagesState).add_node("model", fenced_node(model)).add_node("tools", tools)
    graph.add_edge(START, "model").add_conditional_edges("model", tools_condition).add_edge("tools", "model")
    graph = graph.compile(InMemorySaver(), interrupt_before=["tools"])
    with run() if CONTROL else nullcontext():
        for start in ({"messages": "shop"}, None, None):
            with nullcontext() if CONTROL else run():
                state = graph.invoke(start, {"configurable": {"thread_id": "1"}})
    return ",".join(message.text for message in state["messages"] if message.type == "tool")

try:
    main(whole)
except TypeError:
    print("result: TypeError")
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        for variant in ("plain", "wrapped"):
            rig.reset()
            result = start(source, variant, TOKEN=rig.root(f"{name}-{variant}")).result()
            wrong |= result.count("bought") != 2 or len(rig.orders) != 2
            saw.append(f"{name}, {variant}: the result is {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
