# mark: fixed
"""An agent with version v1 calls two tools side by side, which each start an agent. After a resumption they start in the other order.

The control keeps their order.
"""

from rig import main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

let first = "tea";
let started = Promise.withResolvers();
async function asTool(item) {
  const model = await langchainModel((results) => (results ? [] : [["buy", {}, item]]));
  const tools = [tool(() => order(item), { name: "buy", schema: z.object({}) })];
  const agent = createAgent({ model, tools, checkpointer: false, middleware: fenced(item) });
  async function ask() {
    if (item !== first) await started.promise;
    await agent.invoke({ messages: "shop" });
    return item === first ? started.resolve() : interrupt("right?");
  }
  return tool(ask, { name: item, schema: z.object({}) });
}
const model = await langchainModel((results) => (results ? [] : [["tea", {}], ["milk", {}]]));
const tools = [await asTool("tea"), await asTool("milk")];
const planner = createAgent({ version: "v1", model, tools, checkpointer: new MemorySaver(), middleware: fenced("planner") });
const turn = (input) => inRun(() => planner.invoke(input, { configurable: { thread_id: "1" } }));
await turn({ messages: "shop" });
[first, started] = [control ? "tea" : "milk", Promise.withResolvers()];
await main(() => turn(new Command({ resume: "yes" })).then(() => "done"));
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in [("ts", rig.javascript, JAVASCRIPT)]:
        rig.reset()
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= sorted(rig.orders) != ["milk", "tea"]
        saw.append(f"{name}: the run got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
