# mark: fixed
"""A node runs eight subgraphs side by side, each in a named delegate, as the guide says. It fails once after them, and is retried.
The spawns race, so this is done in ten runs.

The control runs the subgraphs one after another.
"""

from rig import main

JAVASCRIPT = """
import { MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const buy = fencedNode(async ({ messages }) => ({ messages: await order(messages[0].text) }));
const buyer = new StateGraph(MessagesAnnotation).addNode("buy", buy).addEdge(START, "buy").compile();
let attempts = 0;
async function shop({ messages: [{ text }] }) {
  const part = (name) => current().delegate(name, () => buyer.invoke({ messages: name + text }));
  if (control) for (const name of "abcdefgh") await part(name);
  else await Promise.all([..."abcdefgh"].map(part));
  if (++attempts % 2) throw new Error("a passing fault");
}
const graph = new StateGraph(MessagesAnnotation).addNode("shop", fencedNode(shop), { retryPolicy: { initialInterval: 1, jitter: false } }).addEdge(START, "shop").compile();
await main(async () => {
  for (const name of "0123456789") await inRun(() => graph.invoke({ messages: name }), name);
  return "done";
});
"""

PYTHON = """
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node
from shared import *

import asyncio

buy = fenced_node(lambda state: {"messages": order(state["messages"][0].text)})
buyer, attempts = StateGraph(MessagesState).add_node("buy", buy).add_edge(START, "buy").compile(), []

async def shop(state):
    async def part(name):
        async with current().delegate(name):
            await buyer.ainvoke({"messages": name + state["messages"][0].text})

    if CONTROL:
        for name in "abcdefgh":
            await part(name)
    else:
        await asyncio.gather(*map(part, "abcdefgh"))
    attempts.append(1)
    if len(attempts) % 2:
        raise ConnectionError("a passing fault")

retry = RetryPolicy(initial_interval=0.001, jitter=False)
graph = StateGraph(MessagesState).add_node("shop", fenced_node(shop), retry_policy=retry).add_edge(START, "shop").compile()

async def whole():
    for name in "0123456789":
        async with run(name):
            await graph.ainvoke({"messages": name})
    return "done"

main(lambda: asyncio.run(whole()))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= len(rig.orders) != 80
        saw.append(
            f"{name}: the run got {result}, and the API has {len(rig.orders)} orders for {len(set(rig.orders))} items"
        )
    return wrong, "; ".join(saw)


main(play)
