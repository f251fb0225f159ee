# mark: fixed
"""A graph makes an order's number. Its subgraph orders with that as its key, and then fails once, and is retried.
The control has no failure.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order, post } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
let [numbers, failures] = [0, control ? 0 : 1];
const buy = ({ item }) => post(item, { body: "tea" });
const checkout = new StateGraph(State)
  .addSequence({
    buy: fencedNode(async (state) => (await buy(state), {})),
    tell: () => { if (failures-- > 0) throw new Error("the mail server is away"); return {}; },
  })
  .addEdge(START, "buy").compile();
const graph = new StateGraph(State)
  .addNode("number", () => ({ item: `order-${++numbers}` }))
  .addNode("checkout", checkout, { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "number").addEdge("number", "checkout").compile({ checkpointer: new MemorySaver() });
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
numbers, failures = iter(range(1, 9)), [] if CONTROL else [ConnectionError("the mail server is away")]

def number(state):
    return {"item": f"order-{next(numbers)}"}

def buy(state):
    post(state["item"], body="tea")

def tell(state):
    if failures:
        raise failures.pop()

checkout = StateGraph(State).add_sequence([fenced_node(buy), tell]).add_edge(START, "buy").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("checkout", checkout, retry_policy=retry).add_node(number)
graph = graph.add_edge(START, "number").add_edge("number", "checkout").compile(InMemorySaver())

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
