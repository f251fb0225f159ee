# mark: fixed
"""A BullMQ job streams an OpenAI agent that has a session. The model fails once after the order, and the job is retried.

The control has no session.
"""

from rig import main, until

DRIVER = """
import { Agent, MemorySession, run, tool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { connection, control, inRun, openaiModel, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
let faults = 1;
const model = await openaiModel((results) => {
  if (results && faults-- > 0) throw new Error("a passing fault");
  return results ? [] : [["buy", {}]];
});
const buy = tool({ name: "buy", description: "", parameters: z.object({}), execute: () => order("tea") });
const buyer = fenced(new Agent({ name: "buyer", model, tools: [buy] }));
const session = control ? undefined : new MemorySession();
async function shop() {
  const result = await run(buyer, "buy tea", { stream: true, session });
  for await (const _ of result);
  await result.completed;
}
await inRun(() => queue.add("shop", {}, { attempts: 2, backoff: 200 }));
new Worker("orders", fencedProcessor(runs, shop), { connection })
  .on("completed", () => report("completed"))
  .on("failed", (job, error) => job.finishedOn && report(`failed with ${error.message}`));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: rig.events)
    return rig.orders != ["tea"], f"the job {rig.events[0]}, and the API has {rig.orders}"


main(play)
