# mark: fixed
"""In each framework an agent waits for an approval on the SDKs of 0.7.0, and is stopped. Today's SDKs would give it another
carrier, so they must refuse to resume it. The control begins on today's SDKs, where the stop itself must hold.
"""

from rig import CONTROL, PATIENCE, main

JAVASCRIPT = """
import { readFileSync, writeFileSync } from "node:fs";
import { deserialize, serialize } from "node:v8";
import { z } from "zod";
import { aiModel, env, inRun, langchainModel, main, openaiModel, order, variant } from "./shared.mjs";

const saved = env.PART === "resume" && deserialize(readFileSync("saved"));
const [schema, script] = [z.object({}), (results) => (results ? [] : [["buy", {}]])];

const turns = {
  async langgraph() {
    const { Command, interrupt, MemorySaver } = await import("@langchain/langgraph");
    const { createAgent, tool } = await import("langchain");
    const { fenced } = await import("rootfence/langgraph");
    const checkpointer = Object.assign(new MemorySaver(), saved);
    const tools = [tool(() => order(interrupt("which?")), { name: "buy", schema })];
    const buyer = createAgent({ model: await langchainModel(script), tools, checkpointer, middleware: fenced("buyer") });
    await buyer.invoke(saved ? new Command({ resume: "gin" }) : { messages: "shop" }, { configurable: { thread_id: "1" } });
    return { storage: checkpointer.storage, writes: checkpointer.writes };
  },
  async openai() {
    const { Agent, RunState, run, tool } = await import("@openai/agents");
    const { fenced } = await import("rootfence/openai-agents");
    const tools = [tool({ name: "buy", description: "", parameters: schema, needsApproval: true, execute: () => order("gin") })];
    const buyer = fenced(new Agent({ name: "buyer", model: await openaiModel(script), tools }));
    if (!saved) return (await run(buyer, "shop")).state.toString();
    const state = await RunState.fromString(buyer, saved);
    state.approve(state.getInterruptions()[0]);
    await run(buyer, state);
  },
  async ai() {
    const { generateText, tool } = await import("ai");
    const { fenced } = await import("rootfence/ai");
    const tools = { buy: tool({ inputSchema: schema, needsApproval: true, execute: () => order("gin") }) };
    const messages = saved || [{ role: "user", content: "shop" }];
    const result = await fenced("buyer", generateText)({ model: await aiModel(script), tools, messages, telemetry: { isEnabled: false } });
    const approvalId = result.content.find(({ type }) => type === "tool-approval-request")?.approvalId;
    return [...messages, ...result.responseMessages, { role: "tool", content: [{ type: "tool-approval-response", approvalId, approved: true }] }];
  },
};
await main(async () => (writeFileSync("saved", serialize(await inRun(turns[variant]))), "done"));
"""

PYTHON = """
import asyncio, pathlib, pickle
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import Command, interrupt
from rootfence.langgraph import fenced
from shared import *

def buy(item: str):
    "Order an item."
    return order(interrupt("which?"))

saver, file, config = InMemorySaver(), pathlib.Path("saved"), {"configurable": {"thread_id": "1"}}
buyer = create_agent(scripted(lambda results: [] if results else [("buy", "")]), [buy], checkpointer=saver, middleware=fenced("buyer"))

def whole():
    start = {"messages": "shop"}
    if env["PART"] == "resume":
        start = Command(resume="gin")
        for name, saved in pickle.loads(file.read_bytes()).items():
            getattr(saver, name).update(saved)
    with run():
        asyncio.run(buyer.ainvoke(start, config)) if sys.argv[1] == "asyncio" else buyer.invoke(start, config)
    file.write_bytes(pickle.dumps({name: dict(getattr(saver, name)) for name in ("storage", "writes", "blobs")}))
    return "done"

main(whole)
"""


def play(rig):
    saw, wrong = [], False
    for name in ("langgraph", "openai", "ai", "python", "asyncio"):
        start, source = (rig.python, PYTHON) if name in ("python", "asyncio") else (rig.javascript, JAVASCRIPT)
        token = rig.root(name)
        rig.reset()
        rig.use_sdks_of(None if CONTROL else "87737a38")
        start(source, name, TOKEN=token, PART="begin").result()
        (buyer,) = rig.carriers(name, "buyer")
        assert "acknowledged" in rig.cli(
            "revoke", "--carrier", buyer["id"], "--reason", "a test", "--yes", "--out", name
        )
        rig.use_sdks_of(None)
        resumed = start(source, name, TOKEN=token, PART="resume")
        resumed.popen.wait(PATIENCE)
        said = "REVOKED" if CONTROL else "adapter of 0.7.0"
        wrong |= bool(rig.orders) or said not in resumed.output()
        saw.append(f"{name}: the resumption said {said!r}: {said in resumed.output()}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
