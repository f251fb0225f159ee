// Gives an activity its token, and tells Temporal what a refusal means.
import { AsyncLocalStorage } from "node:async_hooks";
import { ApplicationFailure } from "@temporalio/common";
import type { ActivityInboundCallsInterceptor } from "@temporalio/worker";
import { type Carriers, reasonAmong } from "./carriers.js";
import { readLineage } from "./lineage.js";

const running = new AsyncLocalStorage<string>();

/**
 * Returns the token of the running activity, whose attempts all have the same carrier.
 * It is empty, and so refused by every service, if the workflow was started outside withParent.
 */
export function activityToken(): string {
  return running.getStore() ?? "";
}

export function activityInterceptor(carriers: Carriers): ActivityInboundCallsInterceptor {
  return {
    async execute(input, next) {
      const lineage = readLineage(input.headers);
      if (!lineage) return running.run("", next, input);
      try {
        const token = await carriers.spawn(await carriers.workflowToken(lineage), lineage.activity ?? "", "job");
        if (!lineage.wait) return await running.run(token, next, input);
        // Only a new name is refused under a suspension.
        await carriers.spawn(token, `resumed ${lineage.wait}`, "call");
        return undefined;
      } catch (error) {
        // After a revoke too the activity runs again, and learns what became of its earlier effects.
        if (lineage.wait && reasonAmong(error, "REVOKED", "TOO_LARGE")) return undefined;
        const type = reasonAmong(error, "REVOKED", "SUSPENDED");
        if (!type) throw error;
        const { message } = error as Error;
        if (lineage.wait) throw ApplicationFailure.create({ message, type, category: "BENIGN" });
        // SUSPENDED ends Temporal's retries too, since the workflow waits it out without spending attempts.
        throw ApplicationFailure.nonRetryable(message, type);
      }
    },
  };
}
