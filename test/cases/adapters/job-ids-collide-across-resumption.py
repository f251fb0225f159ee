# mark: fixed
"""A run adds a BullMQ job, is resumed, and adds one whose id gives the same 48 bits of a name. The control's differs."""

from rig import main

DRIVER = """
import { Queue } from "bullmq";
import { fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, main } from "./shared.mjs";

const queue = fencedQueue(new Queue("mail", { connection }));
await main(async () => {
  for (const number of [9054580, control ? 9422240 : 9422239]) await inRun(() => queue.add("confirm", {}, { jobId: `order-${number}` }));
});
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    carriers = len(rig.carriers("a", "confirm"))
    return carriers != 2, f"two jobs have {carriers} carriers"


main(play)
