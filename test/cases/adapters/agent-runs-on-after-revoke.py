# mark: fixed
"""Known: an agent with only unprotected tools goes on after a revoke. The control's tool reads through current()."""

from rig import main

DRIVER = """
import { generateText, isStepCount, tool } from "ai";
import { current } from "rootfence";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, control, inRun, main, report } from "./shared.mjs";

const model = await aiModel(async (results) => (await report(results === 2 ? "revoke" : "model"), [["look", {}]]));
const execute = async () => (control ? (await current().fetch("orders", "/stock")).text() : "in stock");
const tools = { look: tool({ inputSchema: z.object({}), execute }) };
const call = { model, tools, prompt: "look", stopWhen: isStepCount(50), telemetry: { isEnabled: false } };
await main(async () => (await inRun(() => fenced("reader", generateText)(call)), "a normal end"));
"""


def play(rig):
    def revoke():
        assert "acknowledged" in rig.cli("revoke", "a", "--reason", "a test", "--yes", "--out", "a")

    rig.on["revoke"] = revoke
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    calls = len(rig.events) - rig.events.index("revoke") - 1
    return (
        calls > 1,
        f"the agent called its model {calls} times after the acknowledgement, and the run came to {result}",
    )


main(play)
