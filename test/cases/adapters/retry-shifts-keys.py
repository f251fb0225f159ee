# mark: fixed
"""A retry leaves out or reorders writes. Each BullMQ job fails once, half way.

Two jobs save their progress with updateData, and one puts a new write first. The control keeps every place.
"""

from rig import main, until

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, order, report, runs, variant, withIds } from "./shared.mjs";

async function inSteps(job) {
  for (let step = control ? 0 : (job.data.step ?? 0); step < 2; step++) {
    if (step === 1 && job.attemptsMade === 0) throw new Error("a passing fault");
    await order(job.data.items[step], step);
    await job.updateData({ ...job.data, step: step + 1 });
  }
}

async function withApology(job) {
  const items = job.attemptsMade === 0 ? ["tea"] : control ? ["tea", "apology"] : ["apology", "tea"];
  await Promise.allSettled(items.map((item) => order(item)));
  if (job.attemptsMade === 0) throw new Error("a passing fault");
}

const items = variant === "skips" ? ["tea", "tea"] : ["tea", "jam"];
await inRun(() => withIds(fencedQueue(new Queue(variant, { connection }))).add("buy", { items }, { attempts: 3 }));
new Worker(variant, fencedProcessor(runs, variant === "doubles" ? withApology : inSteps), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => job.attemptsMade === 3 && report(`failed for good with ${error.reason}`));
"""


def play(rig):
    saw, wrong = [], False
    rig.redis()
    for variant, want in (("skips", ["tea", "tea"]), ("fails", ["jam", "tea"]), ("doubles", ["apology", "tea"])):
        rig.reset()
        worker = rig.javascript(DRIVER, variant, TOKEN=rig.root(variant))
        until("the job ended", lambda: rig.events)
        worker.kill()
        wrong |= sorted(rig.orders) != want
        saw.append(f"a job for {want} {rig.events[0]}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
