// Finds the running workflows whose carriers have ended, and cancels them.
import { randomUUID } from "node:crypto";
import type { Client } from "@temporalio/client";
import { type Carriers, EndedToken, reasonAmong } from "./carriers.js";
import { cancelReason, lineageAt, readLineage } from "./lineage.js";
import { Questions } from "./questions.js";
import { isNotFound } from "./starts.js";
import { type Run, Waker } from "./wake.js";

export class Sweeper {
  readonly #carriers: Carriers;
  readonly #temporal: Client;
  /** The runs of the last sweep, by id. The token is empty if the run has no carrier, or is cancelled. */
  #tokens = new Map<string, string>();
  readonly #roots = new Questions();
  readonly #waker: Waker;

  constructor(carriers: Carriers, temporal: Client) {
    this.#carriers = carriers;
    this.#temporal = temporal;
    this.#waker = new Waker(temporal);
  }

  /** Checks every running workflow, and then throws the first failure. */
  async sweep(signal?: AbortSignal): Promise<void> {
    const tokens = new Map<string, string>();
    let failure: Error | undefined;
    this.#roots.beginSweep();
    for await (const run of this.#temporal.workflow.list({ query: "ExecutionStatus = 'Running'" })) {
      if (signal?.aborted) return;
      await this.#check(run, tokens).catch((error) => {
        if (isNotFound(error) || reasonAmong(error, "SUSPENDED")) return;
        failure ??= new Error(`workflow ${JSON.stringify(run.workflowId)}: ${error}`);
      });
    }
    this.#tokens = tokens;
    this.#waker.keepOnly(tokens);
    if (failure) throw failure;
  }

  /** Cancels the run if its carrier has ended, and notes in tokens what the next sweep need not ask again. */
  async #check(run: Run, tokens: Map<string, string>): Promise<void> {
    try {
      const token = this.#tokens.get(run.runId) ?? (await this.#tokenOf(run));
      tokens.set(run.runId, token);
      if (!token) return;
      const { suspended } = await this.#carriers.checkHeld(token, this.#roots).catch((error) => {
        if (reasonAmong(error, "SUSPENDED")) return { suspended: true };
        throw error;
      });
      await this.#waker.wakeIfResumed(run, suspended);
    } catch (error) {
      if (!reasonAmong(error, "REVOKED") && !(error instanceof EndedToken)) throw error;
      const { namespace, identity } = this.#temporal.options;
      const workflowExecution = { workflowId: run.workflowId, runId: run.runId };
      const request = { namespace, identity, workflowExecution, requestId: randomUUID(), reason: cancelReason };
      await this.#temporal.workflowService.requestCancelWorkflowExecution(request);
      tokens.set(run.runId, "");
    }
  }

  /** Reads the header that the run was started with. */
  async #tokenOf({ workflowId, runId }: Run): Promise<string> {
    const { history } = await this.#temporal.workflowService.getWorkflowExecutionHistory({
      namespace: this.#temporal.options.namespace,
      execution: { workflowId, runId },
      maximumPageSize: 1,
    });
    const started = history?.events?.[0]?.workflowExecutionStartedEventAttributes;
    if (!started) throw new Error("its history is empty");
    const lineage = readLineage(started.header?.fields ?? {});
    return lineage ? this.#carriers.workflowToken(lineageAt(lineage, workflowId)) : "";
  }
}
