# mark: fixed
"""A fenced RealtimeAgent connects inside a run, through the OpenAI SDK's own transport for tests, and calls a tool.

The control leaves the agent unwrapped.
"""

from rig import main

DRIVER = """
import { RealtimeAgent, RealtimeSession, tool } from "@openai/agents/realtime";
import { ScriptedRealtimeTransport } from "@openai/agents/realtime/testing";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { control, inRun, main, order } from "./shared.mjs";

const buy = tool({ name: "buy", description: "", parameters: z.object({}), execute: () => order("tea") });
const agent = new RealtimeAgent({ name: "buyer", tools: [buy] });
await main(() =>
  inRun(async () => {
    const transport = new ScriptedRealtimeTransport();
    const session = new RealtimeSession(control ? agent : fenced(agent), { transport, tracingDisabled: true });
    await session.connect({ apiKey: "none" });
    const ended = new Promise((resolve) => session.on("agent_tool_end", (_context, _agent, _tool, result) => resolve(result)));
    transport.emit("function_call", { type: "function_call", name: "buy", callId: "1", arguments: "{}", responseId: "1" });
    return ended;
  }),
);
"""


def play(rig):
    result = rig.javascript(DRIVER, TOKEN=rig.root("a")).result()
    return rig.orders != ["tea"], f"the session got {result}, and the API has {rig.orders}"


main(play)
