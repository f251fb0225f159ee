# mark: fixed
"""Two roots' runs add a BullMQ job with one `jobId`, so the second is dropped. Its producer calls `updateData` on the job
that `add` returned. The first root, whose job is the queued one, is then revoked, and a worker starts.

The control leaves `updateData` out.
"""

from rig import main

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, env, inRun, main, order, report, runs } from "./shared.mjs";

const queue = fencedQueue(new Queue("orders", { connection }));
await inRun(() => queue.add("tea", {}, { jobId: "daily" }));
await runs.run({ token: env.OTHER, name: "run", services: ["orders"] }, async () => {
  const job = await queue.add("milk", {}, { jobId: "daily" });
  if (!control) await job.updateData({ urgent: true });
});
await report("queued");
await main(() => new Promise((resolve) => {
  new Worker("orders", fencedProcessor(runs, (job) => order(job.name)), { connection })
    .on("completed", () => resolve("completed"))
    .on("failed", (_, error) => resolve(`failed with ${error.message.split(":")[0]}`));
}));
"""


def play(rig):
    rig.redis()
    rig.on["queued"] = lambda: rig.cli("revoke", "a", "--reason", "a test", "--yes")
    result = rig.javascript(DRIVER, TOKEN=rig.root("a"), OTHER=rig.root("b")).result()
    return rig.orders, f"after its root's revoke the job {result}, and the API has {rig.orders}"


main(play)
