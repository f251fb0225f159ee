// A desk hands off to a planner, which uses buyers as tools.
import { Agent, type Model, type ModelRequest, RunState, run, setTracingDisabled, tool, Usage } from "@openai/agents";
import { fenced } from "rootfence/openai-agents";
import { z } from "zod";
import { ask, env, inRun, main, order, report, variant } from "./rig.js";

setTracingDisabled(true);

function scripted(agent: string): Model {
  async function getResponse({ input }: ModelRequest) {
    const calls = (await ask(agent, input)).map(({ id, name, args }) => ({
      type: "function_call" as const,
      callId: id,
      name: name === "buyer" ? args.input : name,
      arguments: JSON.stringify(args),
    }));
    const content = [{ type: "output_text" as const, text: `${agent}-done` }];
    const done = { type: "message", role: "assistant", status: "completed", content } as const;
    return { id: "response", usage: new Usage(), output: calls.length > 0 ? calls : [done] };
  }
  return {
    getResponse,
    async *getStreamedResponse(request) {
      yield { type: "response_done", response: await getResponse(request) };
    },
  };
}

const orders = tool({
  name: "order",
  description: "",
  parameters: z.object({ input: z.string().toUpperCase() }),
  // This holds only if the SDK still gives it the parsed arguments.
  needsApproval: async (_, { input }) => env.MODE === "again" && input.startsWith("TEA"),
  execute: ({ input }) => order(input.toLowerCase()),
});
const buyers = ["tea", "rum"].map((item) =>
  fenced(new Agent({ name: `buyer ${item}`, model: scripted("buyer"), tools: [orders] })).asTool({ toolName: item }),
);
const planner = fenced(new Agent({ name: "planner", model: scripted("planner"), tools: buyers }));
const desk = fenced(new Agent({ name: "desk", model: scripted("desk"), handoffs: [planner] }));

async function turn(state?: string) {
  const input = state ? await RunState.fromString(desk, state) : "shop";
  if (variant !== "stream") return run(desk, input);
  const result = await run(desk, input, { stream: true });
  for await (const _ of result);
  await result.completed;
  return result;
}

await main(async () => {
  let result = await inRun(() => turn());
  while (result.interruptions.length > 0) {
    await report("paused");
    for (const interruption of result.interruptions) result.state.approve(interruption);
    const state = result.state.toString();
    console.log(state);
    await inRun(() => turn(state));
    result = await inRun(() => turn(state));
  }
  return result.finalOutput;
});
