# mark: fixed
"""A node waits for a person, who edits its state. Only then it sends two writes side by side, to one service. The first is
answered once the second has happened, as a call that waits for an approval is. The control makes no edit.
"""

from rig import main, wait

JAVASCRIPT = """
import { Annotation, Command, END, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { current } from "rootfence";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const State = Annotation.Root({ item: Annotation() });
const config = { configurable: { thread_id: "1" } };
import { report } from "./shared.mjs";
async function buy() {
  interrupt("go ahead?");
  const ask = async () => { await order("please approve"); await report("asked"); };
  const [item] = await Promise.all([order("tea"), ask()]);
  return { item };
}
const graph = new StateGraph(State).addNode("buy", fencedNode(buy)).addEdge(START, "buy").compile({ checkpointer: new MemorySaver() });
await main(async () => {
  await inRun(() => graph.invoke({ item: "gin" }, config));
  if (!control) await graph.updateState(config, { item: "tea" });
  return (await inRun(() => graph.invoke(new Command({ resume: "yes" }), config))).item;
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
import asyncio

async def ask():
    await apost("ticket", body="please approve")
    report("asked")

async def buy(state):
    interrupt("go ahead?")
    answer, _ = await asyncio.gather(apost("tea", body="tea"), ask())
    return {"item": answer.body.decode()}

graph = StateGraph(State).add_node("buy", fenced_node(buy)).add_edge(START, "buy").compile(InMemorySaver())

async def whole():
    async with run():
        await graph.ainvoke({"item": "gin"}, config)
    if not CONTROL:
        await graph.aupdate_state(config, {"item": "tea"})
    async with run():
        return (await graph.ainvoke(Command(resume="yes"), config))["item"]

main(lambda: asyncio.run(whole()))
"""


def play(rig):
    def await_approval(request, body):
        if body == "tea" and not wait(lambda: "asked" in rig.events, 8):
            request.answer(403, "refused, since no ticket came in 8 s")
            return True

    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.before_order = await_approval
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= result != "bought"
        saw.append(f"{name}: the order was {result}")
    return wrong, "; ".join(saw)


main(play)
