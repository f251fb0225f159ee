# mark: fixed
"""An AI SDK agent's prepareCall sets prepareStep. In a BullMQ job its model fails after an order, and the job is retried.

The control gives prepareStep in the agent's settings.
"""

from rig import main, until

DRIVER = """
import { ToolLoopAgent, tool } from "ai";
import { Queue, Worker } from "bullmq";
import { fencedAgent } from "rootfence/ai";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { z } from "zod";
import { aiModel, connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
let failures = 1;
const model = await aiModel((results) => {
  if (results && failures-- > 0) throw new Error("the model is down");
  return results ? [] : [["buy", { item: "tea" }]];
});
const tools = { buy: tool({ inputSchema: z.object({ item: z.string() }), execute: ({ item }) => order(item) }) };
const prepareStep = () => ({ activeTools: ["buy"] });
const prepared = control ? { prepareStep } : { prepareCall: (settings) => ({ ...settings, prepareStep }) };
const buyer = fencedAgent(new ToolLoopAgent({ id: "buyer", model, tools, telemetry: { isEnabled: false }, ...prepared }));
await inRun(() => queue.add("shop", {}, { attempts: 2 }));
new Worker("orders", fencedProcessor(runs, async () => void (await buyer.generate({ prompt: "shop" }))), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => job.attemptsMade > 1 && report(`failed with ${error.message}`));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events)
    return rig.orders != ["tea"], f"the job {rig.events[0]}, and the API has {rig.orders}"


main(play)
