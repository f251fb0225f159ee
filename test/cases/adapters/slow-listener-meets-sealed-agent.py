# mark: fixed
"""A listener of an OpenAI agent's end files a record, after a wait. The run goes on, and its root seals meanwhile.

The control has no seal.
"""

from rig import CONTROL, main

DRIVER = """
import { Agent, Runner } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { inRun, main, openaiModel, order, report, variant } from "./shared.mjs";

const [runner, filed] = [new Runner(), Promise.withResolvers()];
const buyer = fenced(new Agent({ name: "buyer", model: await openaiModel(() => []) }));
const planner = fenced(new Agent({ name: "planner", model: await openaiModel(() => [["transfer_to_buyer", {}]]), handoffs: [buyer] }));
const file = () => report("waits").then(() => order("record")).then(filed.resolve, filed.reject);
({ buyer, runner, planner })[variant].on(variant === "planner" ? "agent_handoff" : "agent_end", file);
await main(() => inRun(async () => (await runner.run(planner, "shop"), filed.promise)));
"""


def play(rig):
    saw, wrong = [], False
    for name in ("buyer", "runner", "planner"):
        token = rig.root(name)
        rig.reset()
        rig.on["waits"] = lambda: None if CONTROL else rig.age(name, token)
        result = rig.javascript(DRIVER, name, TOKEN=token).result()
        wrong |= rig.orders != ["record"]
        saw.append(f"the {name}'s listener got {result}, and the API has {rig.orders}")
    return wrong, "; ".join(saw)


main(play)
