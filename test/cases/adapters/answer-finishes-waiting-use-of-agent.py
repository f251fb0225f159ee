# mark: fixed
"""One call of an agent waits for an approval, and a later call of the same agent answers. The run must stay unfinished,
or a seal could take it before the approval. In the control the first call needs no approval, and the run must finish.
"""

from rig import CONTROL, main

DRIVER = """
import { z } from "zod";
import { aiModel, control, inRun, main, openaiModel, order, variant } from "./shared.mjs";

const script = (results, input) => (results || !JSON.stringify(input).includes("shop") ? [] : [["buy", {}]]);
const [schema, buy] = [z.object({}), { needsApproval: !control, execute: () => order("tea") }];

async function ask(prompt) {
  if (variant === "ai") {
    const { generateText, tool } = await import("ai");
    const { fenced } = await import("rootfence/ai");
    const tools = { buy: tool({ inputSchema: schema, ...buy }) };
    return fenced("buyer", generateText)({ model: await aiModel(script), tools, prompt, telemetry: { isEnabled: false } });
  }
  const { Agent, run, tool } = await import("@openai/agents");
  const { fenced } = await import("rootfence/openai-agents");
  const tools = [tool({ name: "buy", description: "", parameters: schema, ...buy })];
  const result = await run(fenced(new Agent({ name: "buyer", model: await openaiModel(script), tools })), prompt, { stream: variant === "stream" });
  if (variant === "stream") for await (const _ of result);
}

await main(() => inRun(() => ask("shop").then(() => ask("hello")).then(() => "done")));
"""


def play(rig):
    finished = {}
    for name in ("ai", "openai", "stream"):
        rig.javascript(DRIVER, name, TOKEN=rig.root(name)).result()
        finished[name] = [carrier.get("finished", False) for carrier in rig.carriers(name, ("run", "buyer"))]
    return any(
        marks != [CONTROL] * 2 for marks in finished.values()
    ), f"the run and its agent have finished: {finished}"


main(play)
