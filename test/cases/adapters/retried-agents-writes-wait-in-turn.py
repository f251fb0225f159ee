# mark: fixed
"""A BullMQ job fails before its agent starts. In the retry, the agent's tool sends twelve writes side by side.
The API answers the later ones only once they have all come, so writes that wait for each other time out.

The control has no failure.
"""

from rig import main, until, wait

DRIVER = """
import { generateText, tool } from "ai";
import { Queue, Worker } from "bullmq";
import { fenced } from "rootfence/ai";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { z } from "zod";
import { aiModel, connection, control, inRun, post, report, runs, withIds } from "./shared.mjs";

const send = (_, item) => post(`${item}`, { body: `${item}`, signal: AbortSignal.timeout(20000) });
const tools = { buy: tool({ inputSchema: z.object({}), execute: async () => (await Promise.all(Array.from({ length: 12 }, send))).length }) };
async function buy(job) {
  if (!control && job.attemptsMade === 0) throw new Error("a passing fault");
  await fenced("buyer", generateText)({ model: await aiModel(() => [["buy", {}]]), tools, prompt: "shop", telemetry: { isEnabled: false } });
}
await inRun(() => withIds(fencedQueue(new Queue("orders", { connection }))).add("buy", {}, { attempts: 2 }));
new Worker("orders", fencedProcessor(runs, buy), { connection }).on("completed", () => report("completed"));
"""


def play(rig):
    come = set()

    def gather(request, body):
        come.add(body)
        if body != "0":
            wait(lambda: len(come) == 12)

    rig.redis()
    rig.before_order = gather
    rig.javascript(DRIVER, TOKEN=rig.root("a"))
    until("the job ended", lambda: "completed" in rig.events)
    return len(rig.orders) != 12, f"the API has {len(rig.orders)} of 12 orders"


main(play)
