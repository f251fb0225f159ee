# mark: fixed
"""A run's root is suspended just before its agent starts. The framework's call has a signal that ends after 2 s.

In the control the suspension comes just before the tool's write, which is given the tool's signal.
"""

from rig import CONTROL, main, until, wait

AI = """
import { generateText, isStepCount, tool } from "ai";
import { fenced } from "rootfence/ai";
import { z } from "zod";
import { aiModel, inRun, post, report } from "./shared.mjs";

const model = await aiModel(async (results) => (await report("model"), results ? [] : [["order", {}]]));
const execute = async (_, { abortSignal: signal }) => (await post("tea", { signal })).text();
const call = { model, tools: { order: tool({ inputSchema: z.object({}), execute }) }, prompt: "shop", stopWhen: isStepCount(5) };
await inRun(async () => {
  await report("run");
  await fenced("buyer", generateText)({ ...call, abortSignal: AbortSignal.timeout(2000), telemetry: { isEnabled: false } });
}).catch(String);
await report("ended");
"""

OPENAI = """
import { Agent, run, tool } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { inRun, openaiModel, post, report } from "./shared.mjs";

const model = await openaiModel(async (results) => (await report("model"), results ? [] : [["order", {}]]));
const execute = async (_, __, { signal }) => (await post("tea", { signal })).text();
const buyer = fenced(new Agent({ name: "buyer", model, tools: [tool({ name: "order", description: "", parameters: z.object({}), execute })] }));
await inRun(async () => {
  await report("run");
  await run(buyer, "shop", { signal: AbortSignal.timeout(2000) });
}).catch(String);
await report("ended");
"""


def play(rig):
    saw, wrong = [], False
    for name, source in (("ai", AI), ("openai", OPENAI)):
        rig.reset()
        rig.on["model" if CONTROL else "run"] = lambda: rig.cli("suspend", name, "--reason", "a test")
        driver = rig.javascript(source, TOKEN=rig.root(name))
        until("the run began", lambda: rig.events)
        ended = wait(lambda: "ended" in rig.events, 20)
        driver.kill()
        wrong |= not ended
        saw.append(f"{name}: the run {'ended' if ended else 'still waited 18 s after its signal'}")
    return wrong, "; ".join(saw)


main(play)
