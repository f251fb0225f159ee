# mark: fixed
"""A run adds a delayed BullMQ job, and corrects it with updateData. With --control it does not."""

from rig import main, until

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("mail", { connection })));
await inRun(async () => {
  const job = await queue.add("buy", { item: "tea" }, { delay: 500 });
  if (!control) await job.updateData({ item: "milk" });
});
new Worker("mail", fencedProcessor(runs, (job) => order(job.data.item)), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (_, error) => report(error.reason));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events)
    return not rig.orders, f"the job ended as {rig.events}, and the API has {rig.orders}"


main(play)
