# mark: fixed
"""A LangGraph agent with a checkpointer is rebound, its first root is revoked, and a sibling meets that revoke.

The control has no checkpointer.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { current } from "rootfence";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report } from "./shared.mjs";

const model = await langchainModel((results) => ["tea", "rum"].slice(results, results + 1).map((item) => ["buy", { item }]));
await main(() =>
  inRun(async () => {
    const revoked = Promise.withResolvers();
    const sibling = current().delegate("sibling", async () => (await revoked.promise, order("gin"))).catch(() => {});
    async function buy({ item }) {
      await order(item);
      if (item === "tea") revoked.resolve(await report("rebind"));
      return await sibling, "bought";
    }
    const tools = [tool(buy, { name: "buy", schema: z.object({ item: z.string() }) })];
    const keeper = createAgent({ model, tools, middleware: fenced("keeper"), checkpointer: control ? undefined : new MemorySaver() });
    const shopping = keeper.invoke({ messages: "shop" }, { configurable: { thread_id: "1" } });
    await report(`keeper: ${await shopping.then(() => "done", (error) => error.message.split(":")[0])}`);
  }),
);
"""

PYTHON = """
from contextlib import suppress
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from rootfence.langgraph import fenced
from shared import *

def whole():
    def buy(item: str):
        "Order an item."
        order(item)
        if item == "tea":
            report("rebind")
            with suppress(Error), top.delegate("sibling"):
                order("gin")
        return "bought"

    model = scripted(lambda results: [("buy", item) for item in ["tea", "rum"][results : results + 1]])
    keeper = create_agent(model, [buy], middleware=fenced("keeper"), checkpointer=None if CONTROL else InMemorySaver())
    with run() as top:
        try:
            report("keeper: " + keeper.invoke({"messages": "shop"}, {"configurable": {"thread_id": "1"}})["messages"][-1].text)
        except Error as error:
            report(f"keeper: {error.reason}")

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    rig.root("live")
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):

        def rebind():
            rig.cli("rebind", rig.carriers(name, "keeper")[0]["id"], "--to-root", "live", "--to-epoch", "1")
            assert "acknowledged" in rig.cli("revoke", name, "--reason", "a test", "--yes", "--out", name)

        rig.reset()
        rig.on["rebind"] = rebind
        start(source, TOKEN=rig.root(name)).result()
        wrong |= rig.orders != ["tea", "rum"]
        saw.append(f"{name}: the rebound {rig.events[-1]}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
