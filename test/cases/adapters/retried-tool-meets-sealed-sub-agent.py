# mark: fixed
"""A tool asks a sub-agent that only reads, and then fails once. Its root seals before the guide's retry middleware calls it again.

The control has no seal.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { current } from "rootfence";
import { createAgent, tool, toolRetryMiddleware } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { inRun, langchainModel, main, order, report } from "./shared.mjs";

const model = await langchainModel((results) => (results ? [] : [["work", {}]]));
const agent = (name, work, others) =>
  createAgent({ model, tools: [tool(work, { name: "work", schema: z.object({}) })], middleware: fenced(name, others) });
const retry = toolRetryMiddleware({ initialDelayMs: 1 });
const reader = agent("reader", async () => (await current().fetch("orders", "/stock")).text());
let faults = 1;
async function buy() {
  await reader.invoke({ messages: "look" });
  if (faults-- > 0) throw new Error(`a passing fault${await report("fails")}`);
  return order("tea");
}
const buyer = agent("buyer", buy, [retry]);
await main(async () => (await inRun(() => buyer.invoke({ messages: "shop" }))).messages.at(-2).text.slice(0, 60));
"""

PYTHON = """
from langchain.agents import create_agent
from langchain.agents.middleware import ToolRetryMiddleware
from rootfence.langgraph import fenced
from shared import *

def agent(name, tool, *others):
    return create_agent(scripted(lambda results: [] if results else [(tool.__name__, "tea")]), [tool], middleware=fenced(name, others))

def shop(buyer):
    with run():
        return buyer.invoke({"messages": "shop"})["messages"][-2].text[:60]

def look(item: str):
    "Look at the stock."
    return current().request("orders", "GET", "/stock").status

reader, faults = agent("reader", look), [ConnectionError("a passing fault")]

def buy(item: str):
    "Order an item."
    reader.invoke({"messages": "look"})
    if faults:
        report("fails")
        raise faults.pop()
    return order(item)

main(lambda: shop(agent("buyer", buy, ToolRetryMiddleware(initial_delay=0))))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        token = rig.root(name)
        rig.reset()
        rig.on["fails"] = lambda: None if CONTROL else rig.age(name, token)
        result = start(source, TOKEN=token).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the model got {result!r}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
