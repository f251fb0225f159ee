# mark: fixed
"""A node sends one order for each account, which a header names, and waits. An edit puts a third account first.

The control names the account in the body too.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, Command, END, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order, post } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
async function buy({ item }) {
  for (const account of item) {
    const init = { body: control ? account : "tea", headers: { "X-Account": account } };
    await (await post(account, init)).text();
  }
  interrupt("is that all?");
  return {};
}
const graph = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: ["ada", "bob"] }, config));
  await graph.updateState(config, { item: ["cy", "ada", "bob"] });
  await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
  return "done";
});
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
def buy(state):
    for account in state["item"]:
        body = account if CONTROL else "tea"
        post(account, body=body, headers={"X-Account": account})
    interrupt("is that all?")

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": ["ada", "bob"]}, config)
    graph.update_state(config, {"item": ["cy", "ada", "bob"]})
    with run():
        graph.invoke(Command(resume="yes"), config)
    return "done"

main(whole)
"""


def play(rig):
    rig.cli("service", "set", "orders", "--allow-headers", "X-Account")
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.before_order = lambda request, _: rig.events.append(request.headers["X-Account"])
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.events) != ["ada", "bob", "cy"]
        saw.append(f"{name}: the run got {result}, and the API has {len(rig.orders)} orders, for {rig.events}")
    return wrong, "; ".join(saw)


main(play)
