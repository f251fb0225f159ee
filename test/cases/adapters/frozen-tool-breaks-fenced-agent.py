# mark: fixed
"""A fenced OpenAI agent has a frozen tool with a needsApproval function.

The control does not freeze it.
"""

from rig import main

JAVASCRIPT = """
import { Agent, run, tool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, openaiModel, order } from "./shared.mjs";

const buy = tool({ name: "buy", description: "", parameters: z.object({}), needsApproval: async () => false, execute: () => order("tea") });
const model = await openaiModel((results) => (results ? [] : [["buy", {}]]));
const buyer = fenced(new Agent({ name: "buyer", model, tools: [control ? buy : Object.freeze(buy)] }));
await main(() => inRun(() => run(buyer, "shop")).then(() => "done", String));
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
