# mark: fixed
"""A run adds a debounced BullMQ job twice, fails, and is retried. Its long-lived root seals during the job's delay.

The control has no failure.
"""

from rig import main, until

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
const debounced = { delay: 600_000, deduplication: { id: "cart", ttl: 600_000, extend: true, replace: true } };
async function add(fails) {
  for (const item of ["draft", "tea"]) await queue.add("buy", { item }, debounced);
  if (fails) throw new Error("a passing fault");
}
await inRun(() => add(!control)).catch(() => inRun(() => add(false)));
await report("added");
await queue.promoteJobs();
new Worker("orders", fencedProcessor(runs, (job) => order(job.data.item)), { connection })
  .on("completed", (job) => report(`${job.data.item} completed`))
  .on("failed", (job, error) => report(`${job.data.item} failed with ${error.message.split(":")[0]}`));
"""


def play(rig):
    rig.redis()
    token = rig.root("a")
    rig.on["added"] = lambda: rig.age("a", token)
    rig.javascript(DRIVER, TOKEN=token)
    until("the job ended", lambda: len(rig.events) > 1)
    return rig.orders != ["tea"], f"under a live root the job for {rig.events[1]}, and the API has {rig.orders}"


main(play)
