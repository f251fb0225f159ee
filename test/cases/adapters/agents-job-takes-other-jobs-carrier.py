# mark: fixed
"""A job's agent adds two BullMQ jobs with ids of their own. The first tool call fails once, and the job is retried.

The control has the second tool call fail.
"""

from rig import main, until

DRIVER = """
import { generateText, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { aiModel, connection, control, inRun, order, report, runs, withIds } from "./shared.mjs";

const queue = withIds(fencedQueue(new Queue("orders", { connection })));
const model = await aiModel(() => ["tea", "milk"].map((item) => ["buy", { item }]));
async function plan(job) {
  async function execute({ item }) {
    if (job.attemptsMade === 0 && item === (control ? "milk" : "tea")) throw new Error("a passing fault");
    return (await queue.add("buy", { item }, { jobId: item })).id;
  }
  const tools = { buy: tool({ inputSchema: z.object({ item: z.string() }), execute }) };
  const { content } = await fenced("planner", generateText)({ model, tools, prompt: "shop", telemetry: { isEnabled: false } });
  for (const part of content) if (part.type === "tool-error") throw part.error;
}
await inRun(() => withIds(fencedQueue(new Queue("plans", { connection }))).add("plan", {}, { attempts: 2 }));
new Worker("plans", fencedProcessor(runs, plan), { connection }).on("completed", () => report("the plan completed"));
new Worker("orders", fencedProcessor(runs, (job) => order(job.data.item)), { connection })
  .on("completed", (job) => report(`${job.data.item} completed`))
  .on("failed", (job, error) => report(`${job.data.item} failed with ${error.message.split(":")[0]}`));
"""


def play(rig):
    rig.redis()
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the jobs ended", lambda: len(rig.events) == 3)
    return sorted(rig.orders) != ["milk", "tea"], f"{sorted(rig.events)}, and the API has {rig.orders}"


main(play)
