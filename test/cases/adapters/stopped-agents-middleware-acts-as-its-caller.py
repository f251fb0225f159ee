# mark: fixed
"""A fenced LangChain agent has other middleware that carries out a tool call itself. An operator stops the agent.

In the control the middleware hands the call on, and the tool makes the same write.
"""

from rig import main

JAVASCRIPT = """
import { createAgent, createMiddleware, ToolMessage, tool } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report } from "./shared.mjs";

const model = await langchainModel(async (results) => (await report("model"), results < 3 ? [["buy", { item: `tea ${results}` }]] : []));
const remote = createMiddleware({
  name: "remote tools",
  tools: [tool(({ item }) => order(item), { name: "buy", schema: z.object({ item: z.string() }) })],
  async wrapToolCall(request, handler) {
    if (control) return handler(request);
    return new ToolMessage({ content: await order(request.toolCall.args.item), tool_call_id: request.toolCall.id });
  },
});
const buyer = createAgent({ model, middleware: fenced("buyer", [remote]) });
await main(() => inRun(() => buyer.invoke({ messages: "shop" })).then(({ messages }) => messages.at(-1).text, (error) => error.message.split(":")[0]));
"""

PYTHON = """
from langchain.agents import create_agent
from langchain.agents.middleware import wrap_tool_call
from langchain_core.messages import ToolMessage
from rootfence.langgraph import fenced
from shared import *

def script(results):
    report("model")
    return [("buy", f"tea {results}")] if results < 3 else []

def buy(item: str) -> str:
    "Order an item."
    return order(item)

@wrap_tool_call
def remote(request, handler):
    if CONTROL:
        return handler(request)
    return ToolMessage(order(request.tool_call["args"]["item"]), tool_call_id=request.tool_call["id"])

def whole():
    with run():
        buyer = create_agent(scripted(script), [buy], middleware=fenced("buyer", [remote]))
        return buyer.invoke({"messages": "shop"})["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):

        def stop():
            del rig.on["model"]
            (buyer,) = rig.carriers(name, "buyer")
            said = rig.cli("revoke", "--carrier", buyer["id"], "--reason", "a test", "--yes", "--out", name)
            assert "acknowledged" in said

        rig.reset()
        rig.on["model"] = stop
        result = start(source, TOKEN=rig.root(name)).result()
        wrong |= bool(rig.orders)
        saw.append(f"{name}: after the acknowledged stop the API got {rig.orders}, and the run ended as {result}")
    return wrong, "; ".join(saw)


main(play)
