# mark: fixed
"""A subgraph fails once before any write, is retried, orders, and waits. A person edits its state once or
twice, and resumes it.

The control has no failure.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order, variant } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
const failures = control ? [] : [new Error("the model is away")];
function choose() {
  if (failures.length) throw failures.pop();
  return { item: "gin" };
}
const buy = fencedNode(async () => void (await order("milk"), interrupt("is that all?")));
const checkout = new StateGraph(State).addSequence({ choose, buy }).addEdge(START, "choose").compile();
const graph = new StateGraph(State)
  .addNode("checkout", checkout, { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "checkout")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: "" }, config));
  for (let edit = 0; edit < Number(variant); edit++) {
    const { state } = (await graph.getState(config, { subgraphs: true })).tasks[0];
    await graph.updateState(state.config, { item: "tea" }, "choose");
  }
  await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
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
    order("milk")
    interrupt("is that all?")

checkout = StateGraph(State).add_sequence([choose, fenced_node(buy)]).add_edge(START, "choose").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("checkout", checkout, retry_policy=retry).add_edge(START, "checkout").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, config)
    for _ in range(int(sys.argv[1])):
        state = graph.get_state(config, subgraphs=True).tasks[0].state
        graph.update_state(state.config, {"item": "tea"}, "choose")
    with run():
        return graph.invoke(Command(resume="yes"), config)["item"]

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for language, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        for edits in "12":
            rig.reset()
            result = start(source, edits, TOKEN=rig.root(language + edits)).result()
            wrong |= rig.orders != ["milk"]
            saw.append(f"{language}, {edits} edits: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
