# mark: fixed
"""A job's node starts its subgraph in a delegate whose name has the attempt's number.
The subgraph fails once before any write, and the job's retry resumes the thread. The new name would escape a stop of the
first, so it must be refused. A third attempt has the first name again, and must order once.

With --control the name has no number.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { Annotation, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { Queue, Worker } from "bullmq";
import { current } from "rootfence";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { connection, control, inRun, main, order, report, runs, withIds } from "./shared.mjs";

const State = Annotation.Root({ text: Annotation() });
const graphOf = (node) => new StateGraph(State).addNode("node", fencedNode(node)).addEdge(START, "node");
const config = { configurable: { thread_id: "1" } };
let attempt;
const buyer = graphOf(async () => {
  if (!attempt) throw new Error("the model is away");
  return { text: await order("tea") };
}).compile();
const shop = (state) => current().delegate(`buyer ${control ? "" : attempt % 2}`, () => buyer.invoke(state));
const graph = graphOf(shop).compile({ checkpointer: new MemorySaver() });
async function job({ attemptsMade }) {
  attempt = attemptsMade;
  const tell = async (error) => (error.reason && (await report(error.reason)), Promise.reject(error));
  return (await graph.invoke(attempt ? null : { text: "shop" }, config).catch(tell)).text;
}
await inRun(() => withIds(fencedQueue(new Queue("orders", { connection }))).add("job", {}, { attempts: 3 }));
await main(() => new Promise((end) => new Worker("orders", fencedProcessor(runs, job), { connection })
  .on("completed", (_, result) => end(result))
  .on("failed", (job, error) => job.attemptsMade === 3 && end(error))));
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

def buy(state):
    if not attempt:
        raise ConnectionError("the model is away")
    return {"text": order("tea")}

buyer = graph_of(buy).compile()

def shop(state):
    with current().delegate(f"buyer {'' if CONTROL else attempt % 2}"):
        return buyer.invoke(state)

graph = graph_of(shop).compile(InMemorySaver())

@app.task(name="job", bind=True, autoretry_for=[ConnectionError, Error], default_retry_delay=0)
def job(task):
    global attempt
    attempt = task.request.retries
    try:
        return graph.invoke(None if attempt else {"text": "shop"}, config)["text"]
    except Error as error:
        report(error.reason)
        raise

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
        wrong |= rig.orders != ["tea"] or rig.events.count("INVALID") != int(not CONTROL)
        saw.append(f"{name}: the job ended with {result!r} after {rig.events}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
