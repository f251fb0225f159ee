# mark: fixed
"""An AI SDK model makes three calls of a tool whose needsApproval files a ticket. The first has invalid input.

The control has the invalid call last.
"""

from rig import main

JAVASCRIPT = """
import { generateText, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, order } from "./shared.mjs";

const items = control ? ["tea", "milk", 7] : [7, "tea", "milk"];
const model = await aiModel(() => items.splice(0).map((item) => ["buy", { item }]));
const needsApproval = async ({ item }) => (await order(`ticket for ${item}`), true);
const tools = { buy: tool({ inputSchema: z.object({ item: z.string() }), needsApproval, execute: ({ item }) => order(item) }) };
const messages = [{ role: "user", content: "shop" }];
const turn = () => fenced("buyer", generateText)({ model, tools, messages, telemetry: { isEnabled: false } });
async function shop() {
  const { content, responseMessages } = await turn();
  const asked = content.filter(({ type }) => type === "tool-approval-request");
  const answers = asked.map(({ approvalId }) => ({ type: "tool-approval-response", approvalId, approved: true }));
  messages.push(...responseMessages, { role: "tool", content: answers });
  return (await turn()).text;
}
await main(() => inRun(shop));
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= not {"tea", "milk"} <= set(rig.orders)
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
