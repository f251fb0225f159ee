# mark: fixed
"""Graphs of several shapes are retried, edited or resumed. Each must make its own two equal orders, and no more.

The control has no failure and no edit.
"""

from collections import Counter

from rig import main

SHAPES = ["edited subgraph", "edited sends", "retried tools", "retried task", "unsaved subgraphs"]

JAVASCRIPT = """
import { AIMessage } from "@langchain/core/messages";
import { Command, entrypoint, interrupt, MemorySaver, MessagesAnnotation, Send, START, StateGraph, task } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { tool } from "langchain";
import { fencedNode } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
const retryPolicy = { initialInterval: 1, jitter: false };
const saved = () => ({ checkpointer: new MemorySaver() });
const failed = new Set();
function failOnce(item) {
  if (!control && !failed.has(item) && failed.add(item)) throw new Error("a passing fault");
}
const asking = (item, name) => fencedNode(async ({ line = name }) => (interrupt(await order(item, line)), {}));
const after = (node, options, route = () => "node") =>
  new StateGraph(MessagesAnnotation).addNode("plan", () => ({ messages: "planned" })).addNode("node", node, options)
    .addEdge(START, "plan").addConditionalEdges("plan", route, ["node"]);

async function editing(graph) {
  let state = await inRun(() => graph.invoke({ messages: "shop" }, config));
  for (let edits = control ? 0 : 2; edits > 0; edits--) {
    await graph.updateState(config, { messages: "a new address" }, "plan");
    state = await inRun(() => graph.invoke(null, config));
  }
  while (state.__interrupt__) {
    const resume = Object.fromEntries(state.__interrupt__.map(({ id }) => [id, true]));
    state = await inRun(() => graph.invoke(new Command({ resume }), config));
  }
}

await main(async () => {
  const pair = new StateGraph(MessagesAnnotation).addSequence({ a: asking("edited subgraph", "a"), b: asking("edited subgraph", "b") });
  await editing(after(pair.addEdge(START, "a").compile()).compile(saved()));
  await editing(after(asking("edited sends"), {}, () => [1, 2].map((line) => new Send("node", { line }))).compile(saved()));

  const buy = tool(({ line }) => order("retried tools", line), { name: "buy", schema: z.object({ line: z.string() }) });
  const calls = [new AIMessage({ content: "", tool_calls: ["1", "2"].map((id) => ({ id, name: "buy", args: { line: id } })) })];
  const tools = async (_, config) => (await new ToolNode([buy]).invoke(calls, config), failOnce("tools"), {});
  await inRun(() => after(tools, { retryPolicy }).compile(saved()).invoke({ messages: "shop" }, config));

  const step = task({ name: "step", retry: retryPolicy }, async (line) => (await order("retried task", line), failOnce("task"), 1));
  await inRun(() => entrypoint({ name: "flow", ...saved() }, async () => (await step(1)) + (await step(2))).invoke("shop", config));

  const one = after(fencedNode(async ({ messages }) => (await order("unsaved subgraphs", messages[0].text), {}))).compile();
  const twice = async (state) => {
    for (const messages of ["1", "2"]) await one.invoke({ messages }, { metadata: { own: true } });
    return failOnce("unsaved"), {};
  };
  await inRun(() => after(twice, { retryPolicy }).compile().invoke({ messages: "shop" }));
  return "done";
});
"""

PYTHON = """
import asyncio
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import Command, RetryPolicy, Send, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config, retry, failed = {"configurable": {"thread_id": "1"}}, RetryPolicy(initial_interval=0.001, jitter=False), set()

def fail_once(item):
    if not CONTROL and item not in failed:
        failed.add(item)
        raise ConnectionError("a passing fault")

def asking(item, name=None):
    return fenced_node(lambda state: interrupt(order(item, name or state["messages"][0])) and {})

def after(node, route=lambda state: "node", **options):
    graph = StateGraph(MessagesState).add_node("plan", lambda state: {"messages": "planned"}).add_node("node", node, **options)
    return graph.add_edge(START, "plan").add_conditional_edges("plan", route, ["node"])

def turn(graph, start={"messages": "shop"}):
    with run():
        return asyncio.run(graph.ainvoke(start, config)) if sys.argv[1] == "asyncio" else graph.invoke(start, config)

def editing(graph):
    state = turn(graph)
    for _ in range(0 if CONTROL else 2):
        graph.update_state(config, {"messages": "a new address"}, "plan")
        state = turn(graph, None)
    while "__interrupt__" in state:
        state = turn(graph, Command(resume={waiting.id: True for waiting in state["__interrupt__"]}))

def buy(line: str) -> str:
    "Order an item."
    return order("retried tools", line)

def tools(state):
    ToolNode([buy]).invoke([AIMessage("", tool_calls=[{"id": id, "name": "buy", "args": {"line": id}} for id in "12"])])
    fail_once("tools")

@task(retry_policy=retry)
def step(line):
    order("retried task", line)
    fail_once("task")
    return 1

@entrypoint(checkpointer=InMemorySaver())
def flow(start):
    return step(1).result() + step(2).result()

def twice(state):
    for line in "12":
        after(fenced_node(lambda state: order("unsaved subgraphs", state["messages"][0].text) and {})).compile().invoke({"messages": line}, {"metadata": {"own": True}})
    fail_once("unsaved")

def whole():
    pair = StateGraph(MessagesState).add_sequence([(name, asking("edited subgraph", name)) for name in "ab"])
    editing(after(pair.add_edge(START, "a").compile()).compile(InMemorySaver()))
    editing(after(asking("edited sends"), lambda state: [Send("node", {"messages": [line]}) for line in "12"]).compile(InMemorySaver()))
    turn(after(tools, retry_policy=retry).compile(InMemorySaver()))
    with run():
        flow.invoke("shop", config)
    turn(after(twice, retry_policy=retry).compile())
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (
        ("ts", rig.javascript, JAVASCRIPT),
        ("py", rig.python, PYTHON),
        ("asyncio", rig.python, PYTHON),
    ):
        rig.reset()
        result = start(source, name, TOKEN=rig.root(name)).result()
        wrong |= result != "done" or Counter(rig.orders) != Counter(SHAPES * 2)
        saw.append(f"{name}: the graphs got {result}, and the API has {dict(Counter(rig.orders))}")
    return wrong, "; ".join(saw)


main(play)
