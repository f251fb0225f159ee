# mark: fixed
"""A BullMQ job sends twelve writes side by side, which each take 1 s and may take 6 s. Its root is suspended at first.

The control suspends nobody.
"""

from rig import CONTROL, main, until, wait

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, inRun, post, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
async function buy(job) {
  await report(`beginning ${job.attemptsStarted}`);
  const send = (_, item) => post(`${item}`, { body: `${item}`, signal: AbortSignal.timeout(6000) });
  await Promise.all(Array.from({ length: 12 }, send));
}
await inRun(() => queue.add("buy", {}));
await report("added");
new Worker("orders", fencedProcessor(runs, buy), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => report(`failed for good with "${error.message}"`));
"""


def play(rig):
    rig.redis()
    rig.before_order = lambda request, body: wait(lambda: False, 1)
    if not CONTROL:
        rig.on["added"] = lambda: rig.cli("suspend", "a", "--reason", "a test")
        rig.on["beginning 2"] = lambda: rig.cli("resume", "a")
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events and rig.events[-1].startswith(("completed", "failed")))
    return len(rig.orders) != 12, f"the job {rig.events[-1]}, and the API has {len(rig.orders)} of 12 orders"


main(play)
