# mark: fixed
"""A ToolLoopAgent's call has an onFinish that writes. The long-lived root seals before that write is sent.

The control has the onFinish in the agent's settings.
"""

from rig import main

DRIVER = """
import { ToolLoopAgent } from "ai";
import { fencedAgent } from "rootfence/ai";
import { aiModel, control, inRun, main, order, report } from "./shared.mjs";

const saving = { onFinish: async () => (await report("finishing"), await order("summary")) };
const settings = { id: "writer", model: await aiModel(() => []), telemetry: { isEnabled: false } };
const writer = fencedAgent(new ToolLoopAgent({ ...settings, ...(control && saving) }));
await main(async () => (await inRun(() => writer.generate({ prompt: "write", ...(!control && saving) }))).text);
"""


def play(rig):
    token = rig.root("a")
    rig.on["finishing"] = lambda: rig.age("a", token)
    result = rig.javascript(DRIVER, TOKEN=token).result()
    return rig.orders != ["summary"], f"under a live root the run got {result}, and the API has {rig.orders}"


main(play)
