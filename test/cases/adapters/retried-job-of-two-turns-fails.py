# mark: fixed
"""A job gives a thread two inputs, one after the other. The second turn fails once. Only the job's end makes a write.

With --control the first turn fails.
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
const failures = [new Error("the model is away")];
const graph = graphOf(({ text }) => {
  if (text === (control ? "draft" : "polish") && failures.length) throw failures.pop();
  return { text: "tea" };
}).compile({ checkpointer: new MemorySaver() });
async function job() {
  await graph.invoke({ text: "draft" }, config);
  return order((await graph.invoke({ text: "polish" }, config)).text);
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

failures = [ConnectionError("the model is away")]

def write(state):
    if state["text"] == ("draft" if CONTROL else "polish") and failures:
        raise failures.pop()
    return {"text": "tea"}

graph = graph_of(write).compile(InMemorySaver())

@app.task(name="job", autoretry_for=[ConnectionError], default_retry_delay=0)
def job():
    graph.invoke({"text": "draft"}, config)
    return order(graph.invoke({"text": "polish"}, config)["text"])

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
