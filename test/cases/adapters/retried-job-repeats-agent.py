# mark: fixed
"""Known: a retried job starts its agent or graph anew. Each job fails once after its order.

The graph has no model, and one fenced node. The control's jobs order directly.
"""

from rig import main, until

BULLMQ = """
import { generateText, isStepCount, tool } from "ai";
import { Queue, Worker } from "bullmq";
import { fenced } from "rootfence/ai";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { z } from "zod";
import { aiModel, connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const model = await aiModel((results) => (results ? [] : [["order", { item: "tea" }]]));
const tools = { order: tool({ inputSchema: z.object({ item: z.string() }), execute: ({ item }) => order(item) }) };
const call = { model, tools, prompt: "shop", stopWhen: isStepCount(5), telemetry: { isEnabled: false } };
const work = fencedProcessor(runs, async (job) => {
  await (control ? order("tea") : fenced("buyer", generateText)(call));
  if (job.attemptsMade === 0) throw new Error("a passing fault");
});
await inRun(() => withIds(fencedQueue(new Queue("shop", { connection }))).add("buy", {}, { attempts: 2 }));
new Worker("shop", work, { connection })
  .on("completed", () => report("succeeded buy"))
  .on("failed", (job) => job.attemptsMade === 2 && report("failed buy"));
"""

CELERY = """
from langgraph.graph import START, MessagesState, StateGraph
from rootfence.langgraph import fenced_node
from shared import *

app, _ = celery_app()

def node(state):
    order("tea")

graph = StateGraph(MessagesState).add_node("node", fenced_node(node)).add_edge(START, "node").compile()

@app.task(name="buy", bind=True)
def buy(task):
    node({}) if CONTROL else graph.invoke({"messages": "shop"})
    if not task.request.retries:
        raise task.retry(countdown=0)

def send():
    with run():
        enqueue(buy.s())

send_or_work(app, send)
"""


def play(rig):
    saw, wrong = [], False
    rig.redis()
    for name in ("agent", "graph"):
        rig.reset()
        if name == "graph":
            rig.python(CELERY, "send", TOKEN=rig.root(name)).result()
        worker = rig.python(CELERY, "work") if name == "graph" else rig.javascript(BULLMQ, TOKEN=rig.root(name))
        until("the job ended", lambda: any("buy" in event for event in rig.events))
        worker.kill()
        wrong |= len(rig.orders) > 1
        saw.append(f"after one retry of a job with one {name}, the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
