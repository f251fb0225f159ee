# mark: fixed
"""A subgraph, which is a node with a retry policy, looks up a price and asks a person whether to pay. Its connection goes
stale whenever the person thinks, so the first look-up after each answer fails, and the retry's succeeds. The person says
yes each time, up to ten times, and tea must be ordered. In the control the connection goes stale only once."""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const failures = [];
async function pay() {
  if (failures.length) throw failures.pop();
  if (interrupt("pay") === "yes") await order("tea");
  return {};
}
const State = Annotation.Root({ item: Annotation() });
const inner = new StateGraph(State).addNode("pay", fencedNode(pay)).addEdge(START, "pay").compile();
const graph = new StateGraph(State).addNode("shop", inner, { retryPolicy: { initialInterval: 10, jitter: false } })
  .addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  let given = { item: "" };
  for (let answers = 0; ; answers++) {
    const question = (await inRun(() => graph.invoke(given, { configurable: { thread_id: "1" } })))?.__interrupt__?.[0];
    if (!question || answers === 10) return answers;
    if (!control || answers === 0) failures.push(new Error("the connection is stale"));
    given = new Command({ resume: { [question.id]: "yes" } });
  }
});
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

failures = []

def pay(_):
    if failures:
        raise failures.pop()
    if interrupt("pay") == "yes":
        order("tea")

State = TypedDict("State", {"item": object})
inner = StateGraph(State).add_node("pay", fenced_node(pay)).add_edge(START, "pay").compile()
outer = StateGraph(State).add_node("shop", inner, retry_policy=RetryPolicy(initial_interval=0.01, jitter=False))
graph = outer.add_edge(START, "shop").compile(InMemorySaver())

def whole():
    given = {"item": ""}
    for answers in range(11):
        with run():
            questions = (graph.invoke(given, {"configurable": {"thread_id": "1"}}) or {}).get("__interrupt__")
        if not questions or answers == 10:
            return answers
        if not CONTROL or answers == 0:
            failures.append(ConnectionError("the connection is stale"))
        given = Command(resume={questions[0].id: "yes"})

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        answers = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the person said yes {answers} times, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
