# mark: fixed
"""A node queues a job for each item, and waits. A person corrects one item once the jobs have run, and resumes.

The control changes no item.
"""

from rig import CONTROL, main, until

JAVASCRIPT = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const [queue, config] = [withIds(fencedQueue(new Queue("orders", { connection }))), { configurable: { thread_id: "1" } }];
new Worker("orders", fencedProcessor(runs, ({ data }) => order(data.item)), { connection })
  .on("completed", () => report("succeeded"))
  .on("failed", (_, error) => report(`failed ${error.reason}`));
async function shop({ items }) {
  for (const item of items) await queue.add("buy", { item }, { removeOnComplete: true });
  interrupt("right?");
}
const graph = new StateGraph(Annotation.Root({ items: Annotation() })).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await inRun(() => graph.invoke({ items: ["tea", "milk"] }, config));
await report("waits");
await graph.updateState(config, { items: ["tea", control ? "milk" : "jam"] });
await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced_node
from shared import *

app, _ = celery_app()
buy, config = app.task(order, name="buy"), {"configurable": {"thread_id": "1"}}

@app.task(name="choose")
def choose(item):
    return item

def shop(state):
    for item in state["items"]:
        enqueue(choose.s(item) | buy.s())
    interrupt("right?")

def send():
    graph = StateGraph(TypedDict("Cart", {"items": list})).add_node("shop", fenced_node(shop)).add_edge(START, "shop").compile(InMemorySaver())
    with run():
        graph.invoke({"items": ["tea", "milk"]}, config)
    report("waits")
    graph.update_state(config, {"items": ["tea", "milk" if CONTROL else "jam"]})
    with run():
        graph.invoke(Command(resume="yes"), config)

send_or_work(app, send)
"""


def play(rig):
    def ends(count):
        ended = [event for event in rig.events if event.startswith(("failed", "succeeded")) and "choose" not in event]
        return len(ended) >= count and ended

    saw, wrong = [], False
    rig.redis()
    rig.python(PYTHON, "work")
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        rig.on["waits"] = lambda: until("the first jobs ended", lambda: ends(2))
        start(source, "send", TOKEN=rig.root(name))
        ended = until("all jobs ended", lambda: ends(4))
        wrong |= sorted(rig.orders) != (["milk", "tea"] if CONTROL else ["jam", "milk", "tea"])
        saw.append(f"{name}: the jobs {ended}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
