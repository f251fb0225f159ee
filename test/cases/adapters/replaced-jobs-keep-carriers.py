# mark: open
"""A run adds a debounced BullMQ job three times, and each add replaces the job before it.

The control drops the later jobs instead.
"""

from rig import main

DRIVER = """
import { Queue } from "bullmq";
import { fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, main, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
const debounced = { delay: 600_000, deduplication: { id: "cart", ttl: 600_000, replace: !control } };
await main(() => inRun(async () => { for (const version of [1, 2, 3]) await queue.add("buy", { version }, debounced); }));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    left = sum(not carrier.get("finished") for carrier in rig.carriers("a", "buy"))
    return left != 1, f"one job is queued, and {left} carriers have not finished"


main(play)
