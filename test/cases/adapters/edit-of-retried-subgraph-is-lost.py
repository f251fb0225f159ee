# mark: fixed
"""A subgraph fails once before any write, is retried, and waits. A person corrects its state, and resumes the thread.

The control has no failure.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
let failures = control ? 0 : 1;
const checkout = new StateGraph(State)
  .addSequence({
    choose: () => { if (failures-- > 0) throw new Error("the model is away"); return { item: "gin" }; },
    buy: fencedNode(async ({ item }) => (await order(item), {})),
  })
  .addEdge(START, "choose").compile({ interruptBefore: ["buy"] });
const graph = new StateGraph(State)
  .addNode("checkout", checkout, { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "checkout").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: "" }, config));
  const { state } = (await graph.getState(config, { subgraphs: true })).tasks[0];
  await graph.updateState(state.config, { item: "tea" }, "choose");
  return (await inRun(() => graph.invoke(null, config))).item;
});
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
failures = [] if CONTROL else [ConnectionError("the model is away")]

def choose(state):
    if failures:
        raise failures.pop()
    return {"item": "gin"}

def buy(state):
    order(state["item"])

checkout = StateGraph(State).add_sequence([choose, fenced_node(buy)]).add_edge(START, "choose").compile(interrupt_before=["buy"])
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("checkout", checkout, retry_policy=retry).add_edge(START, "checkout").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, config)
    state = graph.get_state(config, subgraphs=True).tasks[0].state
    graph.update_state(state.config, {"item": "tea"}, "choose")
    with run():
        return graph.invoke(None, config)["item"]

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
