# mark: fixed
"""A subgraph asks its model through the proxy, with a new key as the guide says. Its next node refuses the answer, and its
parent's retry policy runs it again. The control asks the model directly.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, END, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current, fresh } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
const answers = ["tea", "poison"];
async function choose() {
  if (!control) await (await current().fetch("orders", "/chat", { method: "POST", body: "a prompt", key: fresh })).text();
  return { item: answers.pop() };
}
function check({ item }) {
  if (item === "poison") throw new Error("a bad answer");
  return {};
}
const advisor = new StateGraph(State).addNode("choose", fencedNode(choose)).addNode("check", check)
  .addEdge(START, "choose").addEdge("choose", "check").compile();
const retryPolicy = { initialInterval: 1, jitter: false, logWarning: false };
const graph = new StateGraph(State).addNode("advise", advisor, { retryPolicy }).addEdge(START, "advise").compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ item: "" }, config)).then(({ item }) => item, (error) => error.message));
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

State = TypedDict("State", {"item": object})
config = {"configurable": {"thread_id": "1"}}

answers = ["tea", "poison"]

def choose(_):
    if not CONTROL:
        current().request("orders", "POST", "/chat", body="a prompt", key=rootfence.FRESH)
    return {"item": answers.pop()}

def check(state):
    if state["item"] == "poison":
        raise ConnectionError("a bad answer")

advisor = StateGraph(State).add_sequence([fenced_node(choose), check]).add_edge(START, "choose").compile()
retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(State).add_node("advise", advisor, retry_policy=retry).add_edge(START, "advise").compile(InMemorySaver())

def whole():
    with run():
        try:
            return graph.invoke({"item": ""}, config)["item"]
        except ConnectionError as error:
            return error

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= result != "tea"
        saw.append(f"{name}: the run got {result}")
    return wrong, "; ".join(saw)


main(play)
