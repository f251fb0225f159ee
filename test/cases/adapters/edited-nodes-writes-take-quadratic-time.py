# mark: fixed
"""A node sends 40 letters, and waits. An edit of the state changes their text.

The control's edit keeps the text.
"""

from rig import main

JAVASCRIPT = """
import { subscribe } from "node:diagnostics_channel";
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
let requests = 0;
subscribe("undici:request:create", ({ request }) => (requests += request.path.endsWith("/orders")));
async function send({ item }) {
  for (let i = 0; i < 40; i++) await order(`${item} ${i}`);
  interrupt("is that all?");
  return {};
}
const graph = new StateGraph(State).addNode("send", fencedNode(send)).addEdge(START, "send").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: "Monday" }, config));
  await graph.updateState(config, { item: control ? "Monday" : "Friday" });
  await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
  return `${requests} requests`;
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
requests = []
sys.addaudithook(lambda event, args: event == "http.client.send" and b"/orders HTTP" in args[1] and requests.append(1))

def send(state):
    for i in range(40):
        order(f"{state['item']} {i}")
    interrupt("is that all?")

graph = StateGraph(State).add_node("send", fenced_node(send)).add_edge(START, "send").compile(InMemorySaver())

def whole():
    with run():
        graph.invoke({"item": "Monday"}, config)
    graph.update_state(config, {"item": "Monday" if CONTROL else "Friday"})
    with run():
        graph.invoke(Command(resume="yes"), config)
    return f"{len(requests)} requests"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= int(result.split()[0]) > 400
        saw.append(f"{name}: the run made {result}, and the API has {len(rig.orders)} letters")
    return wrong, "; ".join(saw)


main(play)
