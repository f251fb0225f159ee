# mark: fixed
"""An agent's process is killed just after a tool's write, and its thread is resumed from the checkpoints.

The checkpoints' store takes 0.3 s for each. LangGraph has its default durability, and "sync" in the control.
"""

from rig import main, until

PYTHON = """
import pickle, threading, time
from langchain.agents import create_agent
from langgraph.checkpoint.memory import InMemorySaver
from rootfence.langgraph import fenced
from shared import *

class Saver(InMemorySaver):
    "It appends each change to a file, and reads that back at its start."

    def __init__(self):
        super().__init__()
        self.file, self.lock = open("py.checkpoints", "a+b"), threading.Lock()
        self.file.seek(0)
        while self.file.peek(1):
            method, args = pickle.load(self.file)
            getattr(InMemorySaver, method)(self, *args)

    def keep(self, method, config, *args):
        place = {name: config["configurable"].get(name) for name in ("thread_id", "checkpoint_ns", "checkpoint_id")}
        with self.lock:
            self.file.write(pickle.dumps((method, ({"configurable": place}, *args))))
            self.file.flush()
            return getattr(InMemorySaver, method)(self, config, *args)

    def put(self, *args):
        time.sleep(0.3)
        return self.keep("put", *args)

    def put_writes(self, config, writes, task_id, task_path=""):
        self.keep("put_writes", config, list(writes), task_id, task_path)

def script(results):
    time.sleep(2)
    report(f"model {results}")
    return [] if results else [("buy", "tea")]

def buy(item: str) -> str:
    "Order an item."
    answer = order(item)
    report("ordered")
    return answer

buyer = create_agent(scripted(script), [buy], middleware=fenced("buyer"), checkpointer=Saver())

def whole():
    with run():
        start = {"messages": "shop"} if sys.argv[1] == "start" else None
        options = {"durability": "sync"} if CONTROL else {}
        return buyer.invoke(start, {"configurable": {"thread_id": "1"}}, **options)["messages"][-1].text

main(whole)
"""

JAVASCRIPT = """
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { deserialize, serialize } from "node:v8";
import { MemorySaver } from "@langchain/langgraph";
import { createAgent, tool } from "langchain";
import { fenced } from "rootfence/langgraph";
import { z } from "zod";
import { control, inRun, langchainModel, main, order, report, variant } from "./shared.mjs";

class Saver extends MemorySaver {
  constructor() {
    super();
    if (existsSync("js.checkpoints")) [this.storage, this.writes] = deserialize(readFileSync("js.checkpoints"));
  }
  keep(result) {
    writeFileSync("js.new", serialize([this.storage, this.writes]));
    renameSync("js.new", "js.checkpoints");
    return result;
  }
  async put(...args) {
    await sleep(300);
    return this.keep(await super.put(...args));
  }
  async putWrites(...args) {
    this.keep(await super.putWrites(...args));
  }
}

const model = await langchainModel(async (results) => {
  await sleep(2000);
  await report(`model ${results}`);
  return results ? [] : [["buy", { item: "tea" }]];
});
const buy = tool(({ item }) => order(item).finally(() => report("ordered")), { name: "buy", schema: z.object({ item: z.string() }) });
const buyer = createAgent({ model, tools: [buy], middleware: fenced("buyer"), checkpointer: new Saver() });
const config = { configurable: { thread_id: "1" }, ...(control && { durability: "sync" }) };
const start = variant === "start" ? { messages: "shop" } : null;
await main(async () => (await inRun(() => buyer.invoke(start, config))).messages.at(-1).text);
"""


def play(rig):
    saw, wrong = [], False
    for name, start, source in (("ts", rig.javascript, JAVASCRIPT), ("py", rig.python, PYTHON)):
        token = rig.root(name)
        rig.reset()
        first = start(source, "start", TOKEN=token)
        rig.on["ordered"] = first.kill
        until("the first process ended", lambda: first.popen.poll() is not None)
        del rig.on["ordered"]
        if not rig.orders and "INVALID" in first.output():
            saw.append(f"{name}: the graph was refused")
            continue
        result = start(source, "resume", TOKEN=token).result()
        wrong |= len(rig.orders) > 1
        asked = rig.events.count("model 0")
        saw.append(f"{name}: the model made {asked} tool call, the resumed run got {result}, the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
