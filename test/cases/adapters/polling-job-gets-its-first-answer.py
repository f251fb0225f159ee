# mark: fixed
"""A job asks a thread whether a parcel has come, and is retried until it has. Then it orders. The graph only reads.

The parcel has come at the second look. With --control the question has the attempt's number.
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
let looks = 0;
const graph = graphOf(() => ({ text: ++looks > 1 ? "here" : "not yet" })).compile({ checkpointer: new MemorySaver() });
async function job({ attemptsMade }) {
  const { text } = await graph.invoke({ text: `has it come? ${control ? attemptsMade : ""}` }, config);
  if (text !== "here") throw new Error(`${text}, after ${attemptsMade + 1} attempts and ${looks} looks`);
  return order("tea");
}
await inRun(() => withIds(fencedQueue(new Queue("orders", { connection }))).add("job", {}, { attempts: 4 }));
await main(() => new Promise((end) => new Worker("orders", fencedProcessor(runs, job), { connection })
  .on("completed", (_, result) => end(result))
  .on("failed", (job, error) => job.attemptsMade === 4 && end(error))));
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

looks = []

def look(state):
    looks.append(1)
    return {"text": "here" if len(looks) > 1 else "not yet"}

graph = graph_of(look).compile(InMemorySaver())

@app.task(name="job", bind=True, max_retries=3)
def job(task):
    text = graph.invoke({"text": f"has it come? {task.request.retries if CONTROL else ''}"}, config)["text"]
    if text != "here":
        raise task.retry(countdown=0, exc=ValueError(f"{text}, after {task.request.retries + 1} attempts and {len(looks)} looks"))
    return order("tea")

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
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the job ended with {result!r}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
