# mark: fixed
"""A LangGraph entrypoint has a retry policy, and fails once after its fenced task has paid.
With --control the policy and the failure are the task's own."""

from rig import main

JAVASCRIPT = """
import { entrypoint, MemorySaver, task } from "@langchain/langgraph";
import { fencedNode } from "rootfence/langgraph";
import { control, inRun, main, order } from "./shared.mjs";

// In JavaScript an entrypoint has no retry policy, but a task that calls tasks has.
const [retry, failures] = [{ initialInterval: 1, jitter: false }, [new Error("a failure")]];
function failOnce() {
  if (failures.length) throw failures.pop();
}
const pay = task({ name: "pay", retry: control ? retry : undefined }, fencedNode(async (item) => (await order(item), control && failOnce())));
const shop = task({ name: "shop", retry: control ? undefined : retry }, async () => (await pay("tea"), failOnce(), "done"));
const flow = entrypoint({ name: "flow", checkpointer: new MemorySaver() }, () => shop());
await main(() => inRun(() => flow.invoke({}, { configurable: { thread_id: "t" } })));
"""

PYTHON = """
from shared import *
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.types import RetryPolicy
from rootfence.langgraph import fenced_node

policy, failures = RetryPolicy(initial_interval=0.1), [ConnectionError()]

@task(retry_policy=policy if CONTROL else None)
@fenced_node
def pay(item):
    order(item)
    if CONTROL and failures:
        raise failures.pop()

@entrypoint(checkpointer=InMemorySaver(), retry_policy=None if CONTROL else policy)
def flow(_):
    pay("tea").result()
    if failures:
        raise failures.pop()
    return "done"

def work():
    with run():
        return flow.invoke({}, {"configurable": {"thread_id": "t"}})

main(work)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"] or result != "done"
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
