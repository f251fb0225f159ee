# mark: fixed
"""A BullMQ worker has maxStartedAttempts, and a job's root is suspended for 15 s."""

import time

from rig import main, until

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

await inRun(() => withIds(fencedQueue(new Queue("shop", { connection }))).add("buy", {}, { attempts: 3 }));
await report("added");
new Worker("shop", fencedProcessor(runs, () => order("tea")), { connection, ...(!control && { maxStartedAttempts: 5 }) })
  .on("completed", () => report("ended well"))
  .on("failed", (_, error) => report(`ended with ${error.message}`));
"""


def play(rig):
    rig.redis()
    rig.on["added"] = lambda: rig.cli("suspend", "a", "--reason", "a test")
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job was added", lambda: rig.events)
    time.sleep(15)
    rig.cli("resume", "a")
    until("the job ended", lambda: len(rig.events) > 1)
    return rig.orders != ["tea"], f"the job {rig.events[1]}, and the API has {rig.orders}"


main(play)
