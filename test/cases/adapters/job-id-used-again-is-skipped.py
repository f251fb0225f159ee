# mark: fixed
"""A run adds a BullMQ job with a jobId, waits until it is done and removed, and adds it again. The control's ids differ."""

from rig import main

DRIVER = """
import { once } from "node:events";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, main, order, runs } from "./shared.mjs";

const queue = fencedQueue(new Queue("shop", { connection }));
const worker = new Worker("shop", fencedProcessor(runs, ({ data }) => order("tea", data.day)), { connection });
async function twice() {
  for (const [day, jobId] of ["daily", control ? "other" : "daily"].entries()) {
    await Promise.all([once(worker, "completed"), queue.add("buy", { day }, { jobId, removeOnComplete: true })]);
  }
}
// The second run is a retry, and must make no effect.
await main(() => inRun(twice).then(() => inRun(twice)));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea", "tea"], f"after two jobs and a retry of their run, the API has {rig.orders}"


main(play)
