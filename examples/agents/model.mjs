// A stand-in for a model that is stuck in a loop. It needs no key, and contacts nothing.
import { randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { setTracingDisabled, Usage } from "@openai/agents";
import { z } from "zod";

setTracingDisabled(true);

export const parameters = z.object({ mail: z.number(), text: z.string() });

let mails = 0;

export const model = {
  async getResponse() {
    await setTimeout(200);
    console.log("the model files a ticket");
    const input = JSON.stringify({ mail: ++mails, text: "It is broken." });
    const call = { type: "function_call", callId: randomUUID(), name: "file", arguments: input };
    return { usage: new Usage(), output: [call] };
  },
};
