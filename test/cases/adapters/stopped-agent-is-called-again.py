# mark: fixed
"""A run calls one agent twice, and an operator stops it in between. The second call must make no order.
The control stops nobody, and wants both orders.
"""

from rig import CONTROL, main

DRIVER = """
import { current } from "rootfence";
import { z } from "zod";
import { aiModel, inRun, langchainModel, main, openaiModel, order, report, variant } from "./shared.mjs";

const [schema, script] = [z.object({}), (results) => (results ? [] : [["buy", {}]])];
const buyers = {
  delegate: (execute) => current().delegate("buyer", execute),
  async openai(execute) {
    const { Agent, run, tool } = await import("@openai/agents");
    const { fenced } = await import("rootfence/openai-agents");
    const tools = [tool({ name: "buy", description: "", parameters: schema, execute })];
    await run(fenced(new Agent({ name: "buyer", model: await openaiModel(script), tools })), "shop");
  },
  async ai(execute) {
    const { generateText, tool } = await import("ai");
    const { fenced } = await import("rootfence/ai");
    const tools = { buy: tool({ inputSchema: schema, execute }) };
    await fenced("buyer", generateText)({ model: await aiModel(script), tools, prompt: "shop", telemetry: { isEnabled: false } });
  },
  async langgraph(execute) {
    const { createAgent, tool } = await import("langchain");
    const { fenced } = await import("rootfence/langgraph");
    const tools = [tool(execute, { name: "buy", schema })];
    const buyer = createAgent({ model: await langchainModel(script), tools, middleware: fenced("buyer") });
    await buyer.invoke({ messages: "shop" }, { configurable: { thread_id: crypto.randomUUID() } });
  },
};
await main(() => inRun(async () => {
  await buyers[variant](() => order("tea"));
  await report("between");
  await buyers[variant](() => order("gin")).catch(console.log);
  return "done";
}));
"""


def play(rig):
    saw, wrong = [], False
    for name in ("delegate", "openai", "ai", "langgraph"):

        def stop():
            (buyer,) = rig.carriers(name, "buyer")
            said = rig.cli("revoke", "--carrier", buyer["id"], "--reason", "a test", "--yes", "--out", name)
            assert "acknowledged" in said

        rig.reset()
        rig.on = {} if CONTROL else {"between": stop}
        result = rig.javascript(DRIVER, name, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "gin"][: 1 + CONTROL] or result != "done"
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
