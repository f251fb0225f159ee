# mark: fixed
"""A producer updates a delayed BullMQ job and promotes it, without waiting in between. Plain BullMQ keeps that order.

The control waits.
"""

from rig import main

DRIVER = """
import { Queue } from "bullmq";
import { fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, main, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
const job = await inRun(() => queue.add("buy", { item: "gin" }, { delay: 600_000 }));
const sent = [];
for (const name of ["updateData", "promote"]) {
  const send = job.backend[name].bind(job.backend);
  job.backend[name] = (...args) => (sent.push(name), send(...args));
}
const update = job.updateData({ item: "tea" });
if (control) await update;
await main(() => Promise.all([update, job.promote()]).then(() => sent));
"""


def play(rig):
    rig.redis()
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return result != "updateData,promote", f"Redis was sent {result}"


main(play)
