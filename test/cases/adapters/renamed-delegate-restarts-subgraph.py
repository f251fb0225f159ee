# mark: fixed
"""A node names its delegate after the present request. The delegate's subgraph orders, and then it or the node waits.
The resumption must either go on, or be refused before any write, and go on once the delegate has its first name again.

The control keeps the name.
"""

from itertools import product

from rig import main

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, env, inRun, main, order as post, report, variant } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
const order = (item) => post(`${env.NAME} ${item}`);
let requests = 0;
const checkout = new StateGraph(State)
  .addSequence({
    buy: fencedNode(async () => (await order("tea"), {})),
    more: fencedNode(async () => (variant === "inside" && (await order(interrupt("more?"))), {})),
  })
  .addEdge(START, "buy").compile();
async function shop(state) {
  await current().delegate(`buyer ${control ? 0 : requests++}`, () => checkout.invoke(state));
  if (variant === "after") await order(interrupt("more?"));
}
const graph = new StateGraph(State).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  const resume = () => inRun(() => graph.invoke(new Command({ resume: "milk" }), config)).then(() => "done");
  await inRun(() => graph.invoke({ item: "" }, config));
  return resume().catch(async (error) => {
    if (control || error.reason !== "INVALID" || !error.message.includes("the same names")) throw error;
    await report(`${env.NAME} refused`);
    requests = 0;
    return resume();
  });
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
requests = iter(range(9))

def order(item, post=order):
    return post(env["NAME"] + " " + item)

def buy(state):
    order("tea")

def more(state):
    if sys.argv[1] == "inside":
        order(interrupt("more?"))

checkout = StateGraph(State).add_sequence([fenced_node(buy), fenced_node(more)]).add_edge(START, "buy").compile()

def shop(state):
    with current().delegate(f"buyer {0 if CONTROL else next(requests)}"):
        checkout.invoke(state)
    if sys.argv[1] == "after":
        order(interrupt("more?"))

graph = StateGraph(State).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())

def invoke(input):
    with run():
        graph.invoke(input, config)

def whole():
    global requests
    invoke({"item": ""})
    try:
        invoke(Command(resume="milk"))
    except Error as error:
        if CONTROL or error.reason != "INVALID" or "the same names" not in str(error):
            raise
        report(env["NAME"] + " refused")
        requests = iter([0])
        invoke(Command(resume="milk"))
    return "done"

main(whole)
"""


def play(rig):
    def orders(name):
        return [order.removeprefix(f"{name} ") for order in rig.orders if order.startswith(name)]

    drivers, early = {}, []
    languages = [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]
    for (language, start, source), wait in product(languages, ["inside", "after"]):
        name = f"{language}-{wait}"
        rig.on[f"{name} refused"] = lambda name=name: early.extend(orders(name)[1:])
        drivers[name] = start(source, wait, NAME=name, TOKEN=rig.root(name))
    results = {name: driver.result() for name, driver in drivers.items()}
    wrong = early or any(orders(name) != ["tea", "milk"] for name in drivers)
    return wrong, f"after {rig.events} the runs got {results}, and the API has {rig.orders}"


main(play)
