# mark: open
"""A BullMQ worker has a sandboxed processor and maxStartedAttempts, and a job's root is suspended."""

from rig import main, until, wait

DRIVER = """
import { writeFileSync } from "node:fs";
import { Queue, Worker } from "bullmq";
import { fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, report, withIds } from "./shared.mjs";

const file = new URL("processor.mjs", import.meta.url);
writeFileSync(file, `
  import { fencedProcessor } from "rootfence/bullmq";
  import { order, report, runs } from "./shared.mjs";
  export default fencedProcessor(runs, () => report("began").then(() => order("tea")));`);
await inRun(() => withIds(fencedQueue(new Queue("shop", { connection }))).add("buy", {}));
await report("added");
new Worker("shop", file, { connection, ...(!control && { maxStartedAttempts: 1 }) })
  .on("completed", () => report("ended well"))
  .on("failed", (_, error) => report(`ended with ${error.message}`));
"""


def play(rig):
    def endings():
        return [event for event in rig.events if event.startswith("ended")]

    rig.redis()
    rig.on["added"] = lambda: rig.cli("suspend", "a", "--reason", "a test")
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    wait(lambda: endings() or rig.events.count("began") > 1, 60)
    rig.cli("resume", "a")
    (ending,) = until("the job ended", endings)
    return rig.orders != ["tea"], f"the job {ending}, and the API has {rig.orders}"


main(play)
