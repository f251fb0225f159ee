// A task queue may have no worker that takes watches. So the sweeper ends such a watch when it sees the root resumed.
import type { Client } from "@temporalio/client";
import { watchType } from "./lineage.js";

export interface Run {
  workflowId: string;
  runId: string;
}

/** How many sweeps look for a watch after a resume. A call that was refused just before may begin one late. */
const wakes = 2;
/** The type of a Go worker's failure for an activity that is not registered. */
const unknownActivity = "ActivityNotRegisteredError";

export class Waker {
  readonly #temporal: Client;
  /** The runs whose roots were seen suspended, by id. */
  readonly #wakesLeft = new Map<string, number>();

  constructor(temporal: Client) {
    this.#temporal = temporal;
  }

  /** Takes what this sweep has heard of the run's root, which is nothing if the answer is outstanding. */
  async wakeIfResumed(run: Run, suspended: boolean | undefined): Promise<void> {
    const left = this.#wakesLeft.get(run.runId) ?? 0;
    if (suspended) this.#wakesLeft.set(run.runId, wakes);
    if (suspended !== false || left === 0) return;
    await this.#endWatch(run);
    this.#wakesLeft.set(run.runId, left - 1);
  }

  /** Forgets the runs that have ended. */
  keepOnly(running: ReadonlyMap<string, unknown>): void {
    for (const id of this.#wakesLeft.keys()) if (!running.has(id)) this.#wakesLeft.delete(id);
  }

  /** The watch gets no result, since the workflow's converter may be unable to read one from this client. */
  async #endWatch({ workflowId, runId }: Run): Promise<void> {
    const { workflowService, options } = this.#temporal;
    const { namespace, identity } = options;
    const found = await workflowService.describeWorkflowExecution({ namespace, execution: { workflowId, runId } });
    const watch = found.pendingActivities.find(({ activityType, attempt, lastStartedTime, lastFailure }) => {
      const neverStarted = (attempt ?? 0) <= 1 && !lastStartedTime;
      const isUntaken = neverStarted || lastFailure?.applicationFailureInfo?.type === unknownActivity;
      return activityType?.name === watchType && isUntaken;
    });
    if (!watch) return;
    const { activityId } = watch;
    await workflowService.respondActivityTaskCompletedById({ namespace, identity, workflowId, runId, activityId });
  }
}
