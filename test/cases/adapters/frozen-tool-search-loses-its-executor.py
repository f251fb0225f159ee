# mark: fixed
"""A fenced OpenAI agent has a frozen `toolSearchTool` that runs in the client, and finds its tool with it.

The control does not freeze it.
"""

from rig import main

JAVASCRIPT = """
import { Agent, run, tool, toolSearchTool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, openaiModel, order } from "./shared.mjs";

const buy = tool({ name: "buy", description: "", parameters: z.object({}), execute: () => order("tea") });
const parameters = { type: "object", properties: { query: { type: "string" } }, required: ["query"], additionalProperties: false };
const search = toolSearchTool({ execution: "client", description: "Finds tools", parameters, execute: async () => [buy] });
const call = { type: "tool_search_call", id: "s1", status: "completed", arguments: { query: "buy" }, providerData: { call_id: "s1", execution: "client" } };
const turns = [[call], [["buy", {}]], []];
const buyer = fenced(new Agent({ name: "buyer", model: await openaiModel(() => turns.shift()), tools: [control ? search : Object.freeze(search)] }));
await main(() => inRun(() => run(buyer, "shop")).then(() => "done", String));
"""


def play(rig):
    result = rig.javascript(JAVASCRIPT, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea"], f"the run got {result}, and the API has {rig.orders}"


main(play)
