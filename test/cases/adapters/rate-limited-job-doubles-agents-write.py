# mark: fixed
"""A BullMQ job's model is rate-limited after an order, and the job goes back with Worker.RateLimitError.
Asked anew, the model puts another order before that one.

The control throws a plain error, and so uses up an attempt.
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
let limits = 1;
const model = await aiModel((results) => {
  if (results && limits-- > 0) throw new Error("429");
  return results ? [] : (limits > 0 ? ["tea"] : ["milk", "tea"]).map((item) => ["buy", { item }]);
});
const tools = { buy: tool({ inputSchema: z.object({ item: z.string() }), execute: ({ item }) => order(item) }) };
async function shop() {
  try {
    await fenced("buyer", generateText)({ model, tools, prompt: "shop", stopWhen: stepCountIs(5), telemetry: { isEnabled: false } });
  } catch (error) {
    if (control || error.message !== "429") throw error;
    await queue.rateLimit(200);
    throw Worker.RateLimitError();
  }
}
await inRun(() => queue.add("shop", {}, { attempts: control ? 2 : 1 }));
new Worker("orders", fencedProcessor(runs, shop), { connection, limiter: { max: 100, duration: 100 } })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => job.finishedOn && report(`failed with ${error.message.split(":")[0]}`));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events)
    return rig.orders.count("tea") != 1, f"the job {rig.events[0]}, and the API has {rig.orders}"


main(play)
