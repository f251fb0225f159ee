# mark: fixed
"""A subgraph makes an order's number, orders with that as its key, and then fails once. Its node is retried.

The control lets the SDK derive the key.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
let [numbers, failures] = [0, 1];
const buy = ({ item }) => current().fetch("orders", "/orders", { method: "POST", body: "tea", key: control ? undefined : item });
const checkout = new StateGraph(State)
  .addSequence({
    number: () => ({ item: `order-${++numbers}` }),
    buy: fencedNode(async (state) => (await buy(state), {})),
    tell: () => { if (failures-- > 0) throw new Error("the mail server is away"); return {}; },
  })
  .addEdge(START, "number").compile();
const graph = new StateGraph(State)
  .addNode("checkout", checkout, { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "checkout").compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ item: "" }, config)).then(() => "done"));
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}
numbers, failures = iter(range(1, 9)), [ConnectionError("the mail server is away")]

def number(state):
    return {"item": f"order-{next(numbers)}"}

def buy(state):
    current().request("orders", "POST", "/orders", body="tea", key=None if CONTROL else state["item"])

def tell(state):
    if failures:
        raise failures.pop()

checkout = StateGraph(State).add_sequence([number, fenced_node(buy), tell]).add_edge(START, "number").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("checkout", checkout, retry_policy=retry).add_edge(START, "checkout").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, config)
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
