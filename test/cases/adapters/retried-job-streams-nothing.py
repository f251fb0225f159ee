# mark: fixed
"""A job streams a thread's turn, fails once before any write, and in its retry sends what it has streamed.

With --control the failure comes before the turn.
"""

from rig import main

JAVASCRIPT = """
import { Annotation, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { connection, control, inRun, main, order, runs, withIds } from "./shared.mjs";

const State = Annotation.Root({ text: Annotation() });
const graphOf = (node) => new StateGraph(State).addNode("node", fencedNode(node)).addEdge(START, "node");
const config = { configurable: { thread_id: "1" } };
const graph = graphOf(() => ({ text: "tea" })).compile({ checkpointer: new MemorySaver() });
async function job({ attemptsMade }) {
  if (control && !attemptsMade) throw new Error("a failure");
  let reply = "";
  for await (const update of await graph.stream({ text: "what?" }, config)) reply += update.node.text;
  if (!attemptsMade) throw new Error("a failure");
  return order(`reply: ${reply}`);
}
await inRun(() => withIds(fencedQueue(new Queue("orders", { connection }))).add("job", {}, { attempts: 2 }));
await main(() => new Promise((end) => new Worker("orders", fencedProcessor(runs, job), { connection })
  .on("completed", (_, result) => end(result))
  .on("failed", (job, error) => job.attemptsMade === 2 && end(error))));
"""

PYTHON = """
from typing import TypedDict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

app, _ = celery_app()
app.conf.task_always_eager = True
State = TypedDict("State", {"text": str})
config = {"configurable": {"thread_id": "1"}}

def graph_of(node):
    return StateGraph(State).add_node("node", fenced_node(node)).add_edge(START, "node")

graph = graph_of(lambda state: {"text": "tea"}).compile(InMemorySaver())

@app.task(name="job", bind=True)
def job(task):
    if CONTROL and not task.request.retries:
        raise task.retry(countdown=0)
    reply = "".join(update["node"]["text"] for update in graph.stream({"text": "what?"}, config))
    if not task.request.retries:
        raise task.retry(countdown=0)
    return order(f"reply: {reply}")

def send():
    with run():
        return enqueue(job.s()).result

main(send)
"""


def play(rig):
    rig.redis()
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["reply: tea"]
        saw.append(f"{name}: the job ended with {result!r}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
