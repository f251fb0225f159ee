# mark: fixed
"""A tool's needsApproval asks a fenced agent that only reads. The root seals while the run waits for the person.

The control has no seal.
"""

from rig import CONTROL, main

AI = """
import { ToolLoopAgent, tool } from "ai";
import { current } from "rootfence";
import { fencedAgent } from "rootfence/ai";
import { z } from "zod";
import { aiModel, inRun, main, order, report } from "./shared.mjs";

const model = await aiModel((results) => (results ? [] : [["work", {}]]));
const agent = (id, work) => fencedAgent(new ToolLoopAgent({ id, model, tools: { work: tool({ inputSchema: z.object({}), ...work }) }, telemetry: { isEnabled: false } }));
const judge = agent("judge", { execute: async () => (await current().fetch("orders", "/stock")).text() });
const buyer = agent("buyer", { needsApproval: async () => Boolean(await judge.generate({ prompt: "is it risky?" })), execute: () => order("tea") });
async function shop() {
  const messages = [{ role: "user", content: "shop" }];
  const { content, responseMessages } = await buyer.generate({ messages });
  await report("waits");
  const { approvalId } = content.find(({ type }) => type === "tool-approval-request");
  messages.push(...responseMessages, { role: "tool", content: [{ type: "tool-approval-response", approvalId, approved: true }] });
  return (await buyer.generate({ messages })).text;
}
await main(() => inRun(shop));
"""


def play(rig):
    saw, wrong = [], False
    for name, source in [("ai", AI)]:
        token = rig.root(name)
        rig.reset()
        rig.on["waits"] = lambda: None if CONTROL else rig.age(name, token)
        result = rig.javascript(source, TOKEN=token).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: under a live root the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
