# mark: fixed
"""A job's graph orders tea, and stops at a breakpoint before it orders gin. The job's retry gives the thread its input
again, which must neither repeat the tea nor pass for an approval. A second job also approves in each attempt.

The control has no retry.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { connection, control, inRun, main, order, runs, variant, withIds } from "./shared.mjs";

const node = (item) => fencedNode(async () => void (await order(item)));
const graph = new StateGraph(MessagesAnnotation).addSequence({ tea: node("tea"), gin: node("gin") }).addEdge(START, "tea")
  .compile({ checkpointer: new MemorySaver(), interruptBefore: ["gin"] });
async function buy({ attemptsMade }) {
  await graph.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } });
  if (variant === "approves") await graph.invoke(null, { configurable: { thread_id: "1" } });
  if (!attemptsMade && !control) throw new Error("a failure");
}
await inRun(() => withIds(fencedQueue(new Queue(variant, { connection }))).add("buy", {}, { attempts: 2 }));
await main(() => new Promise((end) => new Worker(variant, fencedProcessor(runs, buy), { connection })
  .on("completed", () => end("done"))
  .on("failed", (job, error) => job.attemptsMade > 1 && end(error.message))));
"""

PYTHON = """
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

app, _ = celery_app()
app.conf.task_always_eager = True
nodes = [(item, fenced_node(lambda state, item=item: order(item) and None)) for item in ("tea", "gin")]
graph = StateGraph(MessagesState).add_sequence(nodes).add_edge(START, "tea").compile(InMemorySaver(), interrupt_before=["gin"])

@app.task(name="buy", bind=True)
def buy(task):
    graph.invoke({"messages": "shop"}, {"configurable": {"thread_id": "1"}})
    if sys.argv[1] == "approves":
        graph.invoke(None, {"configurable": {"thread_id": "1"}})
    if not task.request.retries and not CONTROL:
        raise task.retry(countdown=0)
    return "done"

def send():
    with run():
        return enqueue(buy.s()).result

main(send)
"""


def play(rig):
    rig.redis()
    saw, wrong = [], False
    for language, start, source in [("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)]:
        for job, orders in [("waits", ["tea"]), ("approves", ["tea", "gin"])]:
            rig.reset()
            result = start(source, job, TOKEN=rig.root(f"{language}-{job}")).result()
            wrong |= rig.orders != orders or not (result == "done" or "resume the thread" in result)
            saw.append(f"{language}, {job}: the job got {result[:7]}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
