# mark: fixed
"""An AI SDK agent keeps only its last messages with prepareStep. Its model numbers the calls of each turn from 0."""

from rig import main

DRIVER = """
import { ToolLoopAgent, tool } from "ai";
import { fencedAgent } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, order, variant } from "./shared.mjs";

let turns = 0;
const model = await aiModel(() => (++turns > 8 ? [] : [["order", { item: variant === "equal" ? "tea" : `tea ${turns}` }, "call_0"]]));
const buyer = fencedAgent(
  new ToolLoopAgent({
    id: "buyer",
    model,
    tools: { order: tool({ inputSchema: z.object({ item: z.string() }), execute: ({ item }) => order(item, turns) }) },
    prepareStep: ({ messages }) => (control || messages.length <= 5 ? {} : { messages: [messages[0], ...messages.slice(-4)] }),
    telemetry: { isEnabled: false },
  }),
);
await main(async () => {
  const { steps } = await inRun(() => buyer.generate({ prompt: "shop" }));
  const parts = steps.flatMap(({ content }) => content);
  const errors = parts.filter(({ type }) => type === "tool-error").map(({ error }) => error.reason);
  return `${parts.filter(({ output }) => output === "bought").length} bought and ${errors.length} ${errors[0] ?? "errors"}`;
});
"""


def play(rig):
    saw, wrong = [], False
    for variant in ("equal", "different"):
        rig.reset()
        result = rig.javascript(DRIVER, variant, TOKEN=rig.root(variant)).result()
        wrong |= len(rig.orders) != 8
        saw.append(f"of 8 {variant} orders the model heard {result}, and the API has {len(rig.orders)}")
    return wrong, "; ".join(saw)


main(play)
