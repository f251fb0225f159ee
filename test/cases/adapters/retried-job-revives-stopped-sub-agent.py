# mark: fixed
"""A job's planner uses a buyer as a tool. An operator stops the buyer, and the job is then retried.

The retry either asks the planner's model anew, or restores the state in which the buyer waited for an approval.
The control has no stop, and wants the order.
"""

from rig import CONTROL, main

DRIVER = """
import { Agent, RunState, run, tool } from "@openai/agents";
import { current } from "rootfence";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { inRun, main, openaiModel, order, report, runs, variant } from "./shared.mjs";

const calling = (name, input) => openaiModel((results) => (results ? [] : [[name, input]]));
const orders = tool({ name: "order", description: "", parameters: z.object({}), needsApproval: true, execute: () => order("tea") });
const buyer = fenced(new Agent({ name: "buyer", model: await calling("order", {}), tools: [orders] }));
const planner = fenced(new Agent({ name: "planner", model: await calling("buyer", { input: "tea" }), tools: [buyer.asTool({})] }));

await main(async () => {
  const job = await inRun(() => current().job("shop", "1"));
  const saved = await runs.runJob(job, async () => (await run(planner, "shop")).state.toString());
  await report("waiting");
  return runs.runJob(job, async () => {
    const state = variant === "anew" ? (await run(planner, "shop")).state : await RunState.fromString(planner, saved);
    for (const interruption of state.getInterruptions()) state.approve(interruption);
    return (await run(planner, state)).finalOutput;
  });
});
"""


def play(rig):
    saw, wrong = [], False
    for name in ("anew", "restored"):

        def stop():
            (buyer,) = rig.carriers(name, "buyer")
            assert "acknowledged" in rig.cli(
                "revoke", "--carrier", buyer["id"], "--reason", "a test", "--yes", "--out", name
            )

        rig.reset()
        rig.on = {} if CONTROL else {"waiting": stop}
        result = rig.javascript(DRIVER, name, TOKEN=rig.root(name)).result()
        buyers = len(rig.carriers(name, "buyer"))
        wrong |= rig.orders != ["tea"] * CONTROL or buyers != 1 or result != "done"
        saw.append(f"{name}: the retry got {result} with {buyers} buyers, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
