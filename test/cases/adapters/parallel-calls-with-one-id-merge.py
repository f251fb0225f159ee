# mark: fixed
"""An AI SDK agent's model makes three tool calls in one turn, and gives each an empty id. The control's ids differ."""

from rig import main

DRIVER = """
import { generateText, tool } from "ai";
import { fresh } from "rootfence";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, post } from "./shared.mjs";

const model = await aiModel(() => ["tea", "tea", "tea"].map((item) => ["order", { item }, control ? undefined : ""]));
const tools = { order: tool({ inputSchema: z.object({ item: z.string() }), execute: async ({ item }) => (await post(fresh, { body: item })).text() }) };
const call = { model, tools, prompt: "shop", telemetry: { isEnabled: false } };
await main(async () => (await inRun(() => fenced("buyer", generateText)(call))).toolResults.map(({ output }) => output).join());
"""


def play(rig):
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return result.count("bought") != 3 or len(
        rig.orders
    ) != 3, f"the tools returned {result}, and the API has {rig.orders}"


main(play)
