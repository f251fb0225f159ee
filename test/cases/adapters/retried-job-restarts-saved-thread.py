# mark: fixed
"""A task's graph has a checkpointer, and the task's retry gives the thread its input again. The control resumes it."""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { connection, control, inRun, main, order, runs, withIds } from "./shared.mjs";

const node = fencedNode(async () => void (await order("tea")));
const graph = new StateGraph(MessagesAnnotation).addNode("node", node).addEdge(START, "node").compile({ checkpointer: new MemorySaver() });
async function buy({ attemptsMade }) {
  const { messages } = await graph.invoke(control && attemptsMade ? null : { messages: { id: "order-17", role: "user", content: "shop" } }, { configurable: { thread_id: "1" } });
  if (!attemptsMade) throw new Error("a failure");
  return messages.length === 1 ? "SUCCESS" : "the input twice";
}
await inRun(() => withIds(fencedQueue(new Queue("orders", { connection }))).add("buy", {}, { attempts: 2 }));
await main(() => new Promise((end) => new Worker("orders", fencedProcessor(runs, buy), { connection })
  .on("completed", (_, result) => end(result))
  .on("failed", (job, error) => job.attemptsMade > 1 && end(error))));
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

app, _ = celery_app()
app.conf.task_always_eager = True

def node(state):
    order("tea")

graph = StateGraph(MessagesState).add_node("node", fenced_node(node)).add_edge(START, "node").compile(InMemorySaver())

@app.task(name="buy", bind=True)
def buy(task):
    resumes = CONTROL and task.request.retries
    graph.invoke(None if resumes else {"messages": "shop"}, {"configurable": {"thread_id": "1"}})
    if not task.request.retries:
        raise task.retry(countdown=0)

def send():
    with run():
        return enqueue(buy.s()).state

main(send)
"""


def play(rig):
    rig.redis()
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"] or result != "SUCCESS"
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
