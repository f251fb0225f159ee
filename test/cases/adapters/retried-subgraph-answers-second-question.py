# mark: fixed
"""A subgraph's node asks a person to approve a draft, fails once, and then asks whether to pay. The subgraph is a node with
a retry policy. The person says yes to the draft and no to the payment, so nothing must be ordered. In the control nothing fails."""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, post } from "./shared.mjs";

const failures = control ? [] : [new Error("the price list is away")];
async function buy() {
  interrupt("draft");
  if (failures.length) throw failures.pop();
  if (interrupt("pay") === "yes") await post("tea", { body: "tea" });
  return {};
}
const State = Annotation.Root({ item: Annotation() });
const inner = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile();
const graph = new StateGraph(State).addNode("shop", inner, { retryPolicy: { initialInterval: 10 } }).addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const asked = [];
  for (let given = { item: "" }; ; ) {
    const question = (await inRun(() => graph.invoke(given, { configurable: { thread_id: "1" } })))?.__interrupt__?.[0];
    if (!question) return JSON.stringify(asked);
    asked.push(question.value);
    given = new Command({ resume: { [question.id]: { draft: "yes", pay: "no" }[question.value] } });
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

failures = [] if CONTROL else [ConnectionError("the price list is away")]

def buy(_):
    interrupt("draft")
    if failures:
        raise failures.pop()
    if interrupt("pay") == "yes":
        order("tea")

State = TypedDict("State", {"item": object})
inner = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile()
outer = StateGraph(State).add_node("shop", inner, retry_policy=RetryPolicy(initial_interval=0.01))
graph = outer.add_edge(START, "shop").compile(InMemorySaver())

def whole():
    asked, given = [], {"item": ""}
    while True:
        with run():
            questions = (graph.invoke(given, {"configurable": {"thread_id": "1"}}) or {}).get("__interrupt__")
        if not questions:
            return asked
        asked.append(questions[0].value)
        answer = {"draft": "yes", "pay": "no"}[asked[-1]]
        given = Command(resume={questions[0].id: answer})

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        asked = start(source, TOKEN=rig.root(name)).result()
        wrong |= bool(rig.orders) or "pay" not in asked
        saw.append(f"{name}: the person was asked {asked}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
