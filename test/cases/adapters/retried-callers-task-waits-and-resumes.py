# mark: open
"""A task of the functional API calls two equal tasks, fails, and is retried. Then its third task orders, and waits.
The resumption counts the calls from the start again.

The control has no failure.
"""

from rig import main

JAVASCRIPT = """
import { Command, entrypoint, interrupt, MemorySaver, task } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

const failures = control ? [] : [new Error("a failure")];
const pay = task("pay", fencedNode(async (item, line) => (await order(item, line), item === "milk" && interrupt("right?"))));
const buy = task("buy", (item, line) => pay(item, line));
const shop = task({ name: "shop", retry: { initialInterval: 1, jitter: false } }, async () => {
  for (const line of [1, 2]) await buy("tea", line);
  if (failures.length) throw failures.pop();
  return buy("milk");
});
const flow = entrypoint({ name: "flow", checkpointer: new MemorySaver() }, () => shop());
const invoke = (input) => inRun(() => flow.invoke(input, { configurable: { thread_id: "t" } }));
await main(() => invoke({}).then(() => invoke(new Command({ resume: "yes" }))));
"""

PYTHON = """
import asyncio
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.types import Command, RetryPolicy, interrupt
from rootfence.langgraph import fenced_node
from shared import *

failures = [] if CONTROL else [ConnectionError()]

@task
@fenced_node
async def pay(item, line=1):
    await apost(f"{item}/{line}", body=item)
    return item == "milk" and interrupt("right?")

@task
async def buy(item, line=1):
    return await pay(item, line)

@entrypoint(checkpointer=InMemorySaver(), retry_policy=RetryPolicy(initial_interval=0.001, jitter=False))
async def flow(_):
    for line in (1, 2):
        await buy("tea", line)
    if failures:
        raise failures.pop()
    return await buy("milk")

async def whole():
    for input in ({}, Command(resume="yes")):
        async with run():
            result = await flow.ainvoke(input, {"configurable": {"thread_id": "t"}})
    return result

main(lambda: asyncio.run(whole()))
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "tea", "milk"] or result != "yes"
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
