# mark: fixed
"""A plain LangGraph agent with a checkpointer works outside any run. Its tool starts a run, which invokes a fenced agent.

The control gives the outer agent no checkpointer.
"""

from rig import main

JAVASCRIPT = """
import { MemorySaver } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order } from "./shared.mjs";

const model = await langchainModel((results) => (results ? [] : [["buy", {}]]));
const tools = (body) => [tool(body, { name: "buy", schema: z.object({}) })];
const buyer = createAgent({ model, tools: tools(() => order("tea")), middleware: fenced("buyer") });
const ask = async () => (await inRun(() => buyer.invoke({ messages: "shop" }))).messages.at(-1).text;
const chat = createAgent({ model, tools: tools(ask), checkpointer: control ? undefined : new MemorySaver() });
await main(async () => (await chat.invoke({ messages: "hello" }, { configurable: { thread_id: "1" } })).messages.at(-2).text);
"""

PYTHON = """
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from rootfence.langgraph import fenced
from shared import *

def agent(tool, **options):
    return create_agent(scripted(lambda results: [] if results else [(tool.__name__, "tea")]), [tool], **options)

def buy(item: str):
    "Order an item."
    return order(item)

def ask(item: str):
    "Ask the buyer."
    with run():
        return agent(buy, middleware=fenced("buyer")).invoke({"messages": item})["messages"][-1].text

chat = agent(ask, checkpointer=None if CONTROL else InMemorySaver())
main(lambda: chat.invoke({"messages": "hello"}, {"configurable": {"thread_id": "1"}})["messages"][-2].text)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        result = start(source, TOKEN=rig.root(name)).result()
        unfinished = [
            carrier["name"] for carrier in rig.carriers(name, ("run", "buyer")) if not carrier.get("finished")
        ]
        wrong |= bool(unfinished)
        saw.append(f"{name}: the agent got {result}, and the unfinished carriers are {unfinished}")
    return wrong, "; ".join(saw)


main(play)
