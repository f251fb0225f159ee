# mark: fixed
"""An OpenAI agent's two calls are approved one at a time, and the tool's guardrail writes an audit record.

The control approves both at once.
"""

from rig import main

DRIVER = """
import { Agent, RunState, run, tool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, openaiModel, order } from "./shared.mjs";

async function audit({ toolCall }) {
  await order(`audit ${JSON.parse(toolCall.arguments).item}`);
  return { behavior: { type: "allow" } };
}
const checks = { needsApproval: true, inputGuardrails: [{ name: "audit", run: audit }] };
const buy = tool({ name: "buy", description: "", parameters: z.object({ item: z.string() }), ...checks, execute: ({ item }) => order(item) });
const model = await openaiModel((results) => (results ? [] : ["tea", "milk"].map((item) => ["buy", { item }])));
const buyer = fenced(new Agent({ name: "buyer", model, tools: [buy] }));
await main(async () => {
  let result = await inRun(() => run(buyer, "shop"));
  while (result.interruptions.length > 0) {
    const state = await RunState.fromString(buyer, result.state.toString());
    for (const asked of state.getInterruptions().slice(0, control ? 2 : 1)) state.approve(asked);
    result = await inRun(() => run(buyer, state)).catch((error) => Promise.reject(error.error ?? error));
  }
  return result.finalOutput;
});
"""


def play(rig):
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    wrong = sorted(rig.orders) != ["audit milk", "audit tea", "milk", "tea"]
    return wrong, f"the run got {result}, and the API has {rig.orders}"


main(play)
