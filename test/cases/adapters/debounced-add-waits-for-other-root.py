# mark: fixed
"""A live root adds a debounced BullMQ job, which replaces the delayed job of a suspended root.

The control suspends nobody.
"""

from rig import CONTROL, main, until, wait

DRIVER = """
import { Queue } from "bullmq";
import { fencedQueue } from "rootfence/bullmq";
import { connection, inRun, main, report, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
const debounced = { delay: 600_000, deduplication: { id: "cart", ttl: 600_000, extend: true, replace: true } };
await report("adding");
await main(() => inRun(async () => (await queue.add("buy", { root: process.argv[2] }, debounced), report("added"))));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, "other", TOKEN=rig.root("other")).result()
    if not CONTROL:
        rig.cli("suspend", "other", "--reason", "a test")
    rig.reset()
    live = rig.javascript(DRIVER, "live", TOKEN=rig.root("live"))
    until("the add began", lambda: rig.events)
    if wait(lambda: "added" in rig.events, 10):
        return False, "the live root's add returned"
    rig.cli("resume", "other")
    live.result()
    return True, "the live root's add hung for 10 s, and returned once the other root was resumed"


main(play)
