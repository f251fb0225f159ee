# mark: fixed
"""Known: a job's agent only reads, and answers. The job then fails once before its order, and its root seals meanwhile."""

from rig import CONTROL, main, until

DRIVER = """
import { generateText, isStepCount, tool } from "ai";
import { Queue, Worker } from "bullmq";
import { current } from "rootfence";
import { fenced } from "rootfence/ai";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { z } from "zod";
import { aiModel, connection, inRun, order, report, runs, variant, withIds } from "./shared.mjs";

const read = async () => (await current().fetch("orders", "/stock")).text();
const model = await aiModel((results) => (results ? [] : [["stock", {}]]));
const tools = { stock: tool({ inputSchema: z.object({}), execute: read }) };
const call = { model, tools, prompt: "look", stopWhen: isStepCount(5), telemetry: { isEnabled: false } };
const work = fencedProcessor(runs, async (job) => {
  await (variant === "agent" ? fenced("reader", generateText)(call) : current().delegate("reader", read));
  if (job.attemptsMade === 0) throw new Error(`a passing fault${await report("fails")}`);
  await order("tea");
});
await inRun(() => withIds(fencedQueue(new Queue(variant, { connection }))).add("buy", {}, { attempts: 5 }));
new Worker(variant, work, { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => job.finishedOn && report(`failed for good with ${error.message.split(":")[0]}`));
"""


def play(rig):
    saw, wrong = [], False
    rig.redis()
    for variant in ("agent", "delegate"):
        token = rig.root(variant)
        rig.reset()
        rig.on["fails"] = lambda: None if CONTROL else rig.age(variant, token)
        worker = rig.javascript(DRIVER, variant, TOKEN=token)
        until("the job ended", lambda: len(rig.events) > 1)
        worker.kill()
        wrong |= rig.orders != ["tea"]
        saw.append(f"the job with a reading {variant} {rig.events[1]}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
