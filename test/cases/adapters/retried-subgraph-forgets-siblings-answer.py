# mark: sometimes
"""Two parallel nodes of a subgraph each ask a person, who approves both at once, by their ids. The subgraph is a node with
a retry policy. One node fails once, while the other is still looking something up. That one then takes its yes and orders
tea. The guide says that the subgraph keeps the answers that `interrupt` has returned, so the person must not be asked
about tea after it was ordered. Python runs plain functions under `ainvoke`. In the control nothing fails."""

from rig import main

JAVASCRIPT = """
import { setTimeout } from "node:timers/promises";
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const failures = control ? [] : [new Error("the price list is away")];
async function tea() {
  await setTimeout(500);
  const answer = interrupt("tea");
  if (answer === "yes") await order("tea");
  return { tea: answer };
}
async function cake() {
  interrupt("cake");
  if (failures.length) throw failures.pop();
  return {};
}
const State = Annotation.Root({ tea: Annotation() });
const inner = new StateGraph(State).addNode("buyTea", fencedNode(tea)).addNode("buyCake", fencedNode(cake))
  .addEdge(START, "buyTea").addEdge(START, "buyCake").compile();
const graph = new StateGraph(State).addNode("shop", inner, { retryPolicy: {} }).addEdge(START, "shop")
  .compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const asked = [];
  for (let given = { tea: "" }; ; ) {
    const state = await inRun(() => graph.invoke(given, { configurable: { thread_id: "1" } }));
    if (!state.__interrupt__?.length) return `the person was asked ${asked}, and the state has ${state.tea}`;
    // The person refuses what they have approved before, since they want it only once.
    const answers = state.__interrupt__.map(({ id, value }) => [id, asked.includes(value) ? "no" : "yes"]);
    asked.push(...state.__interrupt__.map(({ value }) => value));
    given = new Command({ resume: Object.fromEntries(answers) });
  }
});
"""

PYTHON = """
import asyncio, time
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

failures = [] if CONTROL else [ConnectionError("the price list is away")]

def buy_tea(_):
    time.sleep(0.5)
    answer = interrupt("tea")
    if answer == "yes":
        order("tea")
    return {"tea": answer}

def buy_cake(_):
    interrupt("cake")
    time.sleep(0.05)
    if failures:
        raise failures.pop()

State = TypedDict("State", {"tea": object})
inner = StateGraph(State).add_node("buy_tea", fenced_node(buy_tea)).add_node("buy_cake", fenced_node(buy_cake))
inner = inner.add_edge(START, "buy_tea").add_edge(START, "buy_cake").compile()
outer = StateGraph(State).add_node("shop", inner, retry_policy=RetryPolicy())
graph = outer.add_edge(START, "shop").compile(InMemorySaver())

async def whole():
    asked, given = [], {"tea": ""}
    while True:
        with run():
            state = await graph.ainvoke(given, {"configurable": {"thread_id": "1"}})
        if not (questions := state.get("__interrupt__")):
            return f"the person was asked {','.join(asked)}, and the state has {state['tea']}"
        given = Command(resume={question.id: "no" if question.value in asked else "yes" for question in questions})
        asked += [question.value for question in questions]

main(lambda: asyncio.run(whole()))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != (["tea"] if result.endswith("has yes") else [])
        saw.append(f"{name}: {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
