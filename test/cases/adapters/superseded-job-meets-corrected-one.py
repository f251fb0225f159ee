# mark: fixed
"""A node queues a job and waits. A person corrects the item, and the node's new job runs before its first one.

The control runs them in order.
"""

from rig import main, until

DRIVER = """
import { Annotation, Command, interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { fencedNode } from "rootfence/langgraph";
import { connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const [queue, config] = [withIds(fencedQueue(new Queue("orders", { connection }))), { configurable: { thread_id: "1" } }];
const shop = async ({ item }) => void interrupt((await queue.add("buy", { item }, { lifo: !control })).id);
const graph = new StateGraph(Annotation.Root({ item: Annotation() })).addNode("shop", fencedNode(shop)).addEdge(START, "shop").compile({ checkpointer: new MemorySaver() });
await inRun(() => graph.invoke({ item: "tea" }, config));
await graph.updateState(config, { item: "jam" });
await inRun(() => graph.invoke(new Command({ resume: "yes" }), config));
new Worker("orders", fencedProcessor(runs, ({ data }) => order(data.item)), { connection })
  .on("completed", () => report("succeeded"))
  .on("failed", (_, error) => report(`failed ${error.reason}`));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("both jobs ended", lambda: len(rig.events) == 2)
    return sorted(rig.orders) != ["jam", "tea"], f"the jobs {rig.events}, and the API has {rig.orders}"


main(play)
