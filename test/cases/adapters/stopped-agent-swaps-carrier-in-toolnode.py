# mark: fixed
"""Two parallel calls of a ToolNode each start an agent. One agent is stopped, the other call fails once before it starts its own, and the node is retried.

The control keeps the stopped agent the first to start in the retry.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { AIMessage, createAgent, tool } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report } from "./shared.mjs";

const model = await langchainModel((results) => (results ? [] : [["buy", {}]]));
const ended = [Promise.withResolvers(), Promise.withResolvers()];
function asTool(name, item) {
  const buy = tool(async () => (await report(`${name} buys`), order(item)), { name: "buy", schema: z.object({}) });
  const agent = createAgent({ model, tools: [buy], middleware: fenced(name), checkpointer: false });
  let attempts = 0;
  async function ask() {
    const attempt = attempts++;
    if (name !== (attempt && !control ? "clerk" : "rogue")) await ended[attempt].promise;
    if (name === "clerk" && !attempt) throw new Error("a passing fault");
    return agent.invoke({ messages: "shop" }).then(() => "done", String).finally(ended[attempt].resolve);
  }
  return tool(ask, { name, schema: z.object({}) });
}
const tools = new ToolNode([asTool("clerk", "tea"), asTool("rogue", "gin")], { handleToolErrors: false });
const graph = new StateGraph(MessagesAnnotation)
  .addNode("tools", tools, { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "tools")
  .compile({ checkpointer: new MemorySaver() });
const messages = new AIMessage({ content: "", tool_calls: ["clerk", "rogue"].map((name) => ({ id: name, name, args: {} })) });
await main(() => inRun(() => graph.invoke({ messages }, { configurable: { thread_id: "1" } })));
"""

PYTHON = """
import itertools, threading
from contextlib import suppress
from langchain.agents import create_agent
from langchain_core.messages import AIMessage
from langchain_core.tools import tool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced
from shared import *

ended = [threading.Event(), threading.Event()]

def as_tool(name, item):
    def buy(item: str):
        "Order an item."
        report(f"{name} buys")
        return order(item)

    model, attempts = scripted(lambda results: [] if results else [("buy", item)]), itertools.count()
    agent = create_agent(model, [buy], middleware=fenced(name), checkpointer=False)

    @tool(name)
    def ask():
        "Ask an agent."
        attempt = next(attempts)
        if name != ("clerk" if attempt and not CONTROL else "rogue"):
            ended[attempt].wait()
        if name == "clerk" and not attempt:
            raise ConnectionError("a passing fault")
        with suppress(Error):
            agent.invoke({"messages": "shop"})
        ended[attempt].set()

    return ask

tools = ToolNode([as_tool("clerk", "tea"), as_tool("rogue", "gin")])
graph = StateGraph(MessagesState).add_node("tools", tools, retry_policy=RetryPolicy()).add_edge(START, "tools").compile(InMemorySaver())

def whole():
    calls = [{"id": name, "name": name, "args": {}} for name in ("clerk", "rogue")]
    with run():
        graph.invoke({"messages": AIMessage("", tool_calls=calls)}, {"configurable": {"thread_id": "1"}})

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):

        def stop():
            rig.on.clear()
            rogue = rig.carriers(name, "rogue")[0]["id"]
            assert "acknowledged" in rig.cli("revoke", "--carrier", rogue, "--reason", "a test", "--yes", "--out", name)

        rig.reset()
        rig.on["rogue buys"] = stop
        start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(
            f"{name}: the stopped agent has {len(rig.carriers(name, 'rogue'))} carriers, the API has {rig.orders}"
        )
    return wrong, "; ".join(saw)


main(play)
