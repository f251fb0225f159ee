# mark: fixed
"""An AI SDK agent's needsApproval files a ticket. Each resumption keeps only the prompt and the model's last turn.

The control keeps the whole history.
"""

from rig import main

JAVASCRIPT = """
import { generateText, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, order } from "./shared.mjs";

const items = ["tea", "milk", "jam"];
const model = await aiModel(() => items.splice(0, 1).map((item) => ["buy", { item }]));
const needsApproval = async ({ item }) => (await order(`ticket for ${item}`), true);
const tools = { buy: tool({ inputSchema: z.object({ item: z.string() }), needsApproval, execute: ({ item }) => order(item) }) };
async function shop(messages) {
  const { content, responseMessages, text } = await fenced("buyer", generateText)({ model, tools, messages, telemetry: { isEnabled: false } });
  const asked = content.find(({ type }) => type === "tool-approval-request");
  if (!asked) return text;
  const kept = control ? [...messages, ...responseMessages] : [messages[0], responseMessages.at(-1)];
  return shop([...kept, { role: "tool", content: [{ type: "tool-approval-response", approvalId: asked.approvalId, approved: true }] }]);
}
await main(() => inRun(() => shop([{ role: "user", content: "shop" }])));
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= not {"tea", "milk", "jam", "ticket for jam"} <= set(rig.orders)
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
