# mark: fixed
"""A run gives a fenced SandboxAgent of the OpenAI SDK two turns. The control has a plain Agent."""

from rig import main

DRIVER = """
import { Agent, run, tool } from "@openai/agents";
import { SandboxAgent } from "@openai/agents/sandbox";
import { scriptedSandboxSession } from "@openai/agents/testing";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, openaiModel, order } from "./shared.mjs";

let turns = 0;
const tools = [tool({ name: "order", description: "", parameters: z.object({}), execute: () => order("tea", turns) })];
const settings = { name: "buyer", model: await openaiModel((results) => (results ? [] : [["order", {}]])), tools };
const buyer = fenced(control ? new Agent(settings) : new SandboxAgent({ ...settings, capabilities: [] }));
const turn = () => run(buyer, `shop ${++turns}`, control ? {} : { sandbox: { session: scriptedSandboxSession([]) } });
await main(() => inRun(() => turn().then(turn)).then(({ finalOutput }) => finalOutput, (error) => error.error?.reason ?? Promise.reject(error)));
"""


def play(rig):
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return len(rig.orders) != 2, f"the second turn ended with {result}, and the API has {rig.orders}"


main(play)
