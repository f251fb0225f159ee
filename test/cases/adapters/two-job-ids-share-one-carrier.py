# mark: fixed
"""A run adds two BullMQ jobs whose ids give the same 48 bits of a carrier's name. The control changes one id by 1."""

from rig import main, until

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, order, report, runs } from "./shared.mjs";

const queue = fencedQueue(new Queue("mail", { connection }));
await inRun(async () => {
  for (const number of [9054580, control ? 9422240 : 9422239]) await queue.add("confirm", {}, { jobId: `order-${number}` });
});
new Worker("mail", fencedProcessor(runs, (job) => order(job.id)), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (_, error) => report(error.reason));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("both jobs ended", lambda: len(rig.events) == 2)
    carriers = len(rig.carriers("a", "confirm"))
    return len(
        rig.orders
    ) != 2, f"two jobs have {carriers} carriers, ended as {rig.events}, and the API has {rig.orders}"


main(play)
