# mark: fixed
"""A middleware inside the retry middleware records how each attempt at a tool has ended. The tool fails once.

The control has that middleware outside the retry.
"""

from rig import main

JAVASCRIPT = """
import { createAgent, createMiddleware, tool, toolRetryMiddleware } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

const model = await langchainModel((results) => (results ? [] : [["work", {}]]));
const agent = (name, work, others) =>
  createAgent({ model, tools: [tool(work, { name: "work", schema: z.object({}) })], middleware: fenced(name, others) });
const retry = toolRetryMiddleware({ initialDelayMs: 1 });
let faults = 1;
async function buy() {
  if (faults-- > 0) throw new Error("a passing fault");
  return order("tea");
}
async function wrapToolCall(request, handler) {
  const result = await Promise.resolve(handler(request)).catch(async (error) => (await order("failed"), Promise.reject(error)));
  return await order("ok"), result;
}
const audit = createMiddleware({ name: "audit", wrapToolCall });
const buyer = agent("buyer", buy, control ? [audit, retry] : [retry, audit]);
await main(async () => (await inRun(() => buyer.invoke({ messages: "shop" }))).messages.at(-2).text.slice(0, 60));
"""

PYTHON = """
from langchain.agents import create_agent
from langchain.agents.middleware import ToolRetryMiddleware, wrap_tool_call
from rootfence.langgraph import fenced
from shared import *

def agent(name, tool, *others):
    return create_agent(scripted(lambda results: [] if results else [(tool.__name__, "tea")]), [tool], middleware=fenced(name, others))

def shop(buyer):
    with run():
        return buyer.invoke({"messages": "shop"})["messages"][-2].text[:60]

faults = [ConnectionError("a passing fault")]

def buy(item: str):
    "Order an item."
    if faults:
        raise faults.pop()
    return order(item)

@wrap_tool_call
def audit(request, handler):
    try:
        result = handler(request)
    except ConnectionError:
        order("failed")
        raise
    order("ok")
    return result

others = [ToolRetryMiddleware(initial_delay=0), audit]
main(lambda: shop(agent("buyer", buy, *(others[::-1] if CONTROL else others))))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders[-2:] != ["tea", "ok"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
