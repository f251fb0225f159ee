# mark: fixed
"""An OpenAI agent is stopped while its model thinks. The model hands off, and the agent's hook agent_handoff writes.

The control writes in the hand-off's onHandoff.
"""

from rig import main

DRIVER = """
import { Agent, handoff, run } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { control, inRun, main, openaiModel, order, report } from "./shared.mjs";

let noted;
const note = () => (noted = order("note").catch((error) => error.reason));
const biller = fenced(new Agent({ name: "biller", model: await openaiModel(() => []) }));
const model = await openaiModel(async () => (await report("thinking"), [["transfer_to_biller", {}]]));
const buyer = fenced(new Agent({ name: "buyer", model, handoffs: [handoff(biller, control ? { onHandoff: note } : {})] }));
if (!control) buyer.on("agent_handoff", note);
await main(() => inRun(async () => (await run(buyer, "shop"), noted)));
"""


def play(rig):
    def stop():
        buyer = rig.carriers("a", "buyer")[0]["id"]
        assert "acknowledged" in rig.cli("revoke", "--carrier", buyer, "--reason", "a test", "--yes", "--out", "stop")

    rig.on["thinking"] = stop
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return bool(rig.orders), f"after the stop was acknowledged the hook got {result}, and the API has {rig.orders}"


main(play)
