# mark: fixed
"""A fenced node orders, and then interrupts. A person edits the state, and the thread is resumed.

The control resumes without the edit.
"""

from rig import main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const buy = fencedNode(async () => {
  await order("tea");
  interrupt("is the address right?");
  return { messages: "shipped" };
});
const graph = new StateGraph(MessagesAnnotation)
  .addSequence({ plan: () => ({ messages: "planned" }), buy })
  .addEdge(START, "plan")
  .compile({ checkpointer: new MemorySaver() });
const config = { configurable: { thread_id: "1" } };
await main(async () => {
  await inRun(() => graph.invoke({ messages: "shop" }, config));
  if (!control) await graph.updateState(config, { messages: "a new address" });
  return (await inRun(() => graph.invoke(new Command({ resume: true }), config))).messages.at(-1).text;
});
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced_node
from shared import *

def plan(state):
    return {"messages": "planned"}

def buy(state):
    order("tea")
    interrupt("is the address right?")
    return {"messages": "shipped"}

graph = StateGraph(MessagesState).add_sequence([plan, fenced_node(buy)]).add_edge(START, "plan").compile(InMemorySaver())
config = {"configurable": {"thread_id": "1"}}

def whole():
    with run():
        graph.invoke({"messages": "shop"}, config)
    if not CONTROL:
        graph.update_state(config, {"messages": "a new address"})
    with run():
        return graph.invoke(Command(resume=True), config)["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= len(rig.orders) > 1
        saw.append(f"{name}: the resumed thread got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
