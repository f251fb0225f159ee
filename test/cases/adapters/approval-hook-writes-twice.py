# mark: fixed
"""A tool's needsApproval files a ticket for the approver. The run is then resumed with the approval.

The control files the ticket, and needs no approval.
"""

from rig import main

OPENAI = """
import { Agent, RunState, run, tool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, openaiModel, order } from "./shared.mjs";

const needsApproval = async () => (await order("ticket"), !control);
const buy = tool({ name: "buy", description: "", parameters: z.object({}), needsApproval, execute: () => order("tea") });
const buyer = fenced(new Agent({ name: "buyer", model: await openaiModel((results) => (results ? [] : [["buy", {}]])), tools: [buy] }));
await main(async () => {
  const asked = await inRun(() => run(buyer, "shop"));
  if (control) return asked.finalOutput;
  const state = await RunState.fromString(buyer, asked.state.toString());
  state.approve(state.getInterruptions()[0]);
  return (await inRun(() => run(buyer, state))).finalOutput;
});
"""

AI = """
import { generateText, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, order } from "./shared.mjs";

const needsApproval = async () => (await order("ticket"), !control);
const tools = { buy: tool({ inputSchema: z.object({}), needsApproval, execute: () => order("tea") }) };
const model = await aiModel((results) => (results ? [] : [["buy", {}]]));
const messages = [{ role: "user", content: "shop" }];
const turn = () => inRun(() => fenced("buyer", generateText)({ model, tools, messages, telemetry: { isEnabled: false } }));
await main(async () => {
  const { content, responseMessages } = await turn();
  if (control) return "done";
  const { approvalId } = content.find(({ type }) => type === "tool-approval-request");
  messages.push(...responseMessages, { role: "tool", content: [{ type: "tool-approval-response", approvalId, approved: true }] });
  return (await turn()).text;
});
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("openai", rig.javascript, OPENAI), ("ai", rig.javascript, AI)):
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["tea", "ticket"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
