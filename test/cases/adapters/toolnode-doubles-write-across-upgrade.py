# mark: fixed
"""A ToolNode's tool writes and then waits for a person, on the SDKs of 0.6.0. Today's SDKs resume the thread.

The control begins on today's SDKs too.
"""

from rig import CONTROL, main

JAVASCRIPT = """
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { readFileSync, writeFileSync } from "node:fs";
import { deserialize, serialize } from "node:v8";
import { AIMessage, tool } from "langchain";
import "rootfence/langgraph";
import { z } from "zod";
import { inRun, main, order, variant } from "./shared.mjs";

const checkpointer = Object.assign(new MemorySaver(), variant === "resume" && deserialize(readFileSync("saved")));
const buy = tool(async () => interrupt(await order("tea")), { name: "buy", schema: z.object({}) });
const graph = new StateGraph(MessagesAnnotation).addNode("tools", new ToolNode([buy])).addEdge(START, "tools").compile({ checkpointer });
const messages = new AIMessage({ content: "", tool_calls: [{ id: "1", name: "buy", args: {} }] });
await main(async () => {
  const start = variant === "resume" ? new Command({ resume: "yes" }) : { messages };
  const state = await inRun(() => graph.invoke(start, { configurable: { thread_id: "1" } }));
  writeFileSync("saved", serialize({ storage: checkpointer.storage, writes: checkpointer.writes }));
  return state.messages.at(-1).text;
});
"""

PYTHON = """
from langchain_core.messages import AIMessage
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import Command, interrupt
import pathlib, pickle, rootfence.langgraph
from shared import *

def buy():
    "Order tea."
    return interrupt(order("tea"))

saver, file = InMemorySaver(), pathlib.Path("saved")
graph = StateGraph(MessagesState).add_node("tools", ToolNode([buy])).add_edge(START, "tools").compile(saver)

def whole():
    start = {"messages": AIMessage("", tool_calls=[{"id": "1", "name": "buy", "args": {}}])}
    if sys.argv[1] == "resume":
        start = Command(resume="yes")
        for name, saved in pickle.loads(file.read_bytes()).items():
            getattr(saver, name).update(saved)
    with run():
        state = graph.invoke(start, {"configurable": {"thread_id": "1"}})
    file.write_bytes(pickle.dumps({name: dict(getattr(saver, name)) for name in ("storage", "writes", "blobs")}))
    return state["messages"][-1].text

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        token = rig.root(name)
        rig.reset()
        for part, release in (("begin", None if CONTROL else "879eaaa3"), ("resume", None)):
            rig.use_sdks_of(release)
            result = start(source, part, TOKEN=token).result()
        wrong |= rig.orders != ["tea"]
        saw.append(f"{name}: the graph got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
