# mark: fixed
"""A BullMQ job uploads two forms to one path, always in the same order. The first gets one 429, so the job is retried.

In the control each upload has its own query.
"""

from rig import main, until

DRIVER = """
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, post, report, runs, withIds } from "./shared.mjs";

const work = fencedProcessor(runs, async () => {
  const failed = [];
  for (const item of ["<tea>", "<jam>"]) {
    const body = new FormData();
    body.set("item", item);
    const response = await post(item, { body }, control ? `/files?${item}` : "/files");
    if (!response.ok) failed.push(response.status);
  }
  if (failed.length > 0) throw new Error(`the API answered ${failed}`);
});
await inRun(() => withIds(fencedQueue(new Queue("files", { connection }))).add("upload", {}, { attempts: 5 }));
new Worker("files", work, { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => job.attemptsMade === 5 && report(`failed for good with ${error.reason}`));
"""


def play(rig):
    busy = [429]

    def limit(request, _):
        return bool(busy) and not request.answer(busy.pop(), "slow down")

    rig.redis()
    rig.before_order = limit
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events)
    items = [form.partition("<")[2].partition(">")[0] for form in rig.orders]
    return sorted(items) != ["jam", "tea"], f"the job {rig.events[0]}, and the API has {items}"


main(play)
