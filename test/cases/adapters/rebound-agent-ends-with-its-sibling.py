# mark: fixed
"""Two agents work side by side. One is rebound to a live root, and their first root is then revoked."""

from rig import main

JAVASCRIPT = """
import { generateText, isStepCount, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, order, report } from "./shared.mjs";

const revoked = Promise.withResolvers();
async function shop(name, items, before) {
  const model = await aiModel((results) => items.slice(results, results + 1).map((item) => ["order", { item }]));
  const execute = async ({ item }) => order((await before(item), item));
  const tools = { order: tool({ inputSchema: z.object({ item: z.string() }), execute }) };
  const call = { model, tools, prompt: "shop", stopWhen: isStepCount(5), telemetry: { isEnabled: false } };
  const ended = await fenced(name, generateText)(call).then(({ text }) => text, (error) => error.reason ?? error);
  await report(`${name}: ${ended}`);
}

await main(() =>
  inRun(async () => {
    const sibling = shop("sibling", control ? [] : ["gin"], () => revoked.promise);
    await shop("keeper", ["tea", "rum"], async (item) => {
      if (item === "tea") return;
      revoked.resolve(await report("rebind"));
      await sibling;
    });
  }),
);
"""

PYTHON = """
from contextlib import suppress
from contextvars import copy_context
from threading import Event, Thread
from shared import *

began, revoked = Event(), Event()

def sibling():
    with suppress(Error), current().delegate("sibling"):
        began.set()
        revoked.wait()
        if not CONTROL:
            order("gin")

def whole():
    with run():
        other = Thread(target=copy_context().run, args=(sibling,))
        other.start()
        began.wait()
        with current().delegate("keeper"):
            order("tea")
            report("rebind")
            revoked.set()
            other.join()
            try:
                report(f"keeper: {order('rum')}")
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
