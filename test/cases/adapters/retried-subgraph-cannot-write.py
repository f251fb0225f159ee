# mark: fixed
"""A node is retried, and gives its subgraph another input, which the subgraph writes.

The control likes the first answer.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const config = { configurable: { thread_id: "1" } };
const answers = control ? ["tea"] : ["nonsense", "tea"];
const adviser = new StateGraph(MessagesAnnotation).addNode("model", fencedNode(async ({ messages }) => (await order(messages[0].text), { messages: answers.shift() }))).addEdge(START, "model").compile();
let attempts = 0;
async function buy() {
  const [question, item] = (await adviser.invoke({ messages: `question ${++attempts}` })).messages.map(({ text }) => text);
  if (item !== "tea") throw new Error(`${item} for ${question} in attempt ${attempts}`);
  return { messages: await order(item) };
}
const graph = new StateGraph(MessagesAnnotation)
  .addNode("buy", fencedNode(buy), { retryPolicy: { initialInterval: 1, jitter: false } })
  .addEdge(START, "buy")
  .compile({ checkpointer: new MemorySaver() });
await main(() => inRun(() => graph.invoke({ messages: "shop" }, config)).then(() => "done", (error) => error.message));
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import END, START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

config = {"configurable": {"thread_id": "1"}}
answers, attempts = ["tea"] if CONTROL else ["nonsense", "tea"], []
adviser = StateGraph(MessagesState).add_node("model", fenced_node(lambda state: order(state["messages"][0].text) and {"messages": answers.pop(0)})).add_edge(START, "model").compile()

def buy(state):
    attempts.append(1)
    question, item = (message.text for message in adviser.invoke({"messages": f"question {len(attempts)}"})["messages"])
    if item != "tea":
        raise ValueError(f"{item} for {question} in attempt {len(attempts)}")
    return {"messages": order(item)}

retry = RetryPolicy(initial_interval=0.001, jitter=False, retry_on=ValueError)
graph = StateGraph(MessagesState).add_node("buy", fenced_node(buy), retry_policy=retry).add_edge(START, "buy").compile(InMemorySaver())

def whole():
    try:
        with run():
            return graph.invoke({"messages": "shop"}, config)["messages"][-1].text
    except ValueError as error:
        return error

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["question 1", *([] if CONTROL else ["question 2"]), "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
