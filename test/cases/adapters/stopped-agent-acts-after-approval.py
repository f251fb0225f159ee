# mark: fixed
"""A conversation's second turn waits for an approval. An operator stops that agent, and the approval comes afterwards."""

from rig import main

OPENAI = """
import { Agent, RunState, run, tool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, openaiModel, order, report } from "./shared.mjs";

const parameters = z.object({ item: z.string() });
const orders = tool({ name: "order", description: "", parameters, needsApproval: true, execute: ({ item }) => order(item) });
const wants = (results, input) => (!results && JSON.stringify(input).includes("buy tea") ? [["order", { item: "tea" }]] : []);
const buyer = fenced(new Agent({ name: "buyer", model: await openaiModel(wants), tools: [orders] }));

await main(async () => {
  const saved = await inRun(async () => {
    const history = control ? [] : (await run(buyer, "hello")).history;
    return (await run(buyer, [...history, { role: "user", content: "buy tea" }])).state.toString();
  });
  await report("waiting");
  const state = await RunState.fromString(buyer, saved);
  for (const interruption of state.getInterruptions()) state.approve(interruption);
  return (await inRun(() => run(buyer, state))).finalOutput;
});
"""

AI = """
import { generateText, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, order, report } from "./shared.mjs";

const inputSchema = z.object({ item: z.string() });
const tools = { order: tool({ inputSchema, needsApproval: true, execute: ({ item }) => order(item) }) };
const wants = (results, input) => (!results && JSON.stringify(input).includes("buy tea") ? [["order", { item: "tea" }]] : []);
const model = await aiModel(wants);
const messages = [];
async function turn(message) {
  messages.push(message);
  const result = await fenced("buyer", generateText)({ model, tools, messages, telemetry: { isEnabled: false } });
  messages.push(...result.responseMessages);
  return result;
}

await main(async () => {
  const { content } = await inRun(async () => {
    if (!control) await turn({ role: "user", content: "hello" });
    return turn({ role: "user", content: "buy tea" });
  });
  await report("waiting");
  const { approvalId } = content.find(({ type }) => type === "tool-approval-request");
  const approval = { type: "tool-approval-response", approvalId, approved: true };
  return (await inRun(() => turn({ role: "tool", content: [approval] }))).text;
});
"""


def play(rig):
    saw, wrong = [], False
    for name, source in (("openai", OPENAI), ("ai", AI)):
        stopped = []

        def stop():
            (waiting,) = (carrier["id"] for carrier in rig.carriers(name, "buyer") if not carrier.get("finished"))
            assert "acknowledged" in rig.cli(
                "revoke", "--carrier", waiting, "--reason", "a test", "--yes", "--out", name
            )
            stopped.append(waiting)

        rig.reset()
        rig.on["waiting"] = stop
        rig.javascript(source, TOKEN=rig.root(name)).result()
        wrong |= bool(rig.orders)
        saw.append(f"{name}: after the stop of {stopped[0]} was acknowledged, the API got {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
