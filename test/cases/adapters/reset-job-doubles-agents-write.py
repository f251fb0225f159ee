# mark: fixed
"""A BullMQ job's model fails after an order. The failed job is retried with `resetAttemptsStarted`, as a worker with
`maxStartedAttempts` needs. Asked anew, the model puts another order before that one.

The control retries without the reset.
"""

from rig import main, until

DRIVER = """
import { generateText, stepCountIs, tool } from "ai";
import { Queue, Worker } from "bullmq";
import { fenced } from "rootfence/ai";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { z } from "zod";
import { aiModel, connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
let retried = false;
const model = await aiModel((results) => {
  if (results && !retried) throw new Error("the model is down");
  return results ? [] : (retried ? ["milk", "tea"] : ["tea"]).map((item) => ["buy", { item }]);
});
const tools = { buy: tool({ inputSchema: z.object({ item: z.string() }), execute: ({ item }) => order(item) }) };
async function shop() {
  await fenced("buyer", generateText)({ model, tools, prompt: "shop", stopWhen: stepCountIs(5), telemetry: { isEnabled: false } });
}
await inRun(() => queue.add("shop", {}));
new Worker("orders", fencedProcessor(runs, shop), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => {
    if (retried) return report(`failed with ${error.message.split(":")[0]}`);
    retried = true;
    return job.retry("failed", { resetAttemptsStarted: !control });
  });
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events)
    return rig.orders.count("tea") != 1, f"the job {rig.events[0]}, and the API has {rig.orders}"


main(play)
