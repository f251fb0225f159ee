# mark: fixed
"""A run adds one BullMQ job 10,200 times with deduplication, so BullMQ drops all but the first. It then adds another.

The control has no deduplication, and a worker runs all of its jobs.
"""

from rig import main

DRIVER = """
import { setTimeout as sleep } from "node:timers/promises";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, main, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("sync", { connection })));
new Worker("sync", fencedProcessor(runs, async () => {}), { connection, concurrency: 100 });
const options = control ? {} : { deduplication: { id: "inbox", ttl: 3600000 } };
await main(() =>
  inRun(async () => {
    for (let round = 0; round < 102; round++) {
      await Promise.all(Array.from({ length: 100 }, (_, number) => queue.add("refresh", { round, number }, options)));
      while (await queue.getWaitingCount()) await sleep(10);
    }
    await queue.add("other", {});
    return "added";
  }),
);
"""


def play(rig):
    rig.redis()
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result(150)
    left = sum(not carrier.get("finished") for carrier in rig.carriers("a", "refresh"))
    return result != "added", f"the run got {result}, and {left} carriers of its jobs have not finished"


main(play)
