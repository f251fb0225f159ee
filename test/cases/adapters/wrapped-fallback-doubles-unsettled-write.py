# mark: fixed
"""A node orders through one wrapped function, which returns a failure since the API acts and answers 500. The node then sends the
same order through another wrapped function. One order must be made. The control wraps only the node."""

from rig import main, until, wait

JAVASCRIPT = """
import { Annotation, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, post } from "./shared.mjs";

const wrap = control ? (plain) => plain : fencedNode;
const send = () => post("tea", { body: "tea" }).then(({ ok }) => ok, () => false);
const first = wrap(async function first() { return send(); });
const fallback = wrap(async function fallback() { return send(); });
async function buy() {
  if (!(await first())) await fallback();
  return {};
}
const graph = new StateGraph(Annotation.Root({ item: Annotation() })).addNode("buy", fencedNode(buy)).addEdge(START, "buy")
  .compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ item: "" }, { configurable: { thread_id: "1" } })).then(() => "done"));
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

wrap = (lambda plain: plain) if CONTROL else fenced_node

def send():
    try:
        return post("tea", body="tea").status < 400
    except Error:
        return False

@wrap
def first():
    return send()

@wrap
def fallback():
    return send()

def buy(_):
    first() or fallback()

State = TypedDict("State", {"item": object})
graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ""}, {"configurable": {"thread_id": "1"}})
    return "done"

main(whole)
"""


def play(rig):

    def fail_first_order(request, _):
        if is_first := len(rig.orders) == 1:
            request.answer(500, "an error after the order was stored")
        return is_first

    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.after_order = fail_first_order
        driver = start(source, TOKEN=rig.root(name))
        until("the API got an order", lambda: rig.orders)
        # A repeat with the same key waits, since the first one's permit is open.
        wait(lambda: len(rig.orders) > 1, 4)
        driver.kill()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
