# mark: fixed
"""A node's subgraph fails. The retry gives it another input, and it waits for an approval. The thread is then resumed.

In the control the first attempt has the good input.
"""

from rig import main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
async function buy({ messages: [{ text: item }] }) {
  if (item !== "tea") throw new Error(`there is no ${item}`);
  interrupt(await order(`ticket for ${item}`));
  return { messages: await order(item) };
}
const buyer = new StateGraph(MessagesAnnotation).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile();
const choices = control ? [] : ["nonsense"];
const graph = new StateGraph(MessagesAnnotation)
  .addNode("shop", fencedNode(() => buyer.invoke({ messages: choices.pop() ?? "tea" })), { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await inRun(() => graph.invoke({ messages: "shop" }, config));
await main(() => inRun(() => graph.invoke(new Command({ resume: "yes" }), config)).then(() => "done", String));
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}
choices = [] if CONTROL else ["nonsense"]

def buy(state):
    if (item := state["messages"][0].text) != "tea":
        raise ConnectionError(f"there is no {item}")
    interrupt(order(f"ticket for {item}"))
    return {"messages": order(item)}

def shop(state):
    return buyer.invoke({"messages": choices.pop() if choices else "tea"})

buyer = StateGraph(MessagesState).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop), retry_policy=retry).add_edge(START, "shop").compile(InMemorySaver())

def whole():
    try:
        for input in ({"messages": "shop"}, Command(resume="yes")):
            with run():
                graph.invoke(input, config)
    except ConnectionError as error:
        return error
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["ticket for tea", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
