// The header that workflows pass on. It is stored in histories, and Go's temporalguard reads and writes it too.
// Workflow code imports this file, so it uses nothing of Node.js.
import { ApplicationFailure, defaultPayloadConverter, type Headers } from "@temporalio/common";

const headerName = "rootfence";

// These are in histories. A replay compares the first four, which are the types of the fence's own activities.
export const spawnChildType = "rootfenceSpawnChild";
export const unenteredChildType = "rootfenceUnenteredChild";
export const isRevokedType = "rootfenceIsRevoked";
export const watchType = "rootfenceAwaitResume";
/** The detail of the fence's own failures. An application may have a failure of the type SUSPENDED too. */
export const failureMark = "rootfence";
/** It tells a workflow's interceptor that the sweeper has cancelled it. */
export const cancelReason = "rootfence: the workflow's carrier was revoked";
export const waitSummary = "waiting for rootfence resume";

/** The pause before a wait. Without it, another root's SUSPENDED would fill the history within minutes. */
export const pauseMs = (waits: number): number => 1000 * 2 ** Math.min(waits - 1, 9);

export interface Lineage {
  /** The token of the first workflow, in base64: a nonce, then AES-256-GCM's output. */
  sealed: string;
  /**
   * That workflow's id, and then the names of the carriers from it down to this workflow, whose id is the last.
   * There are several only for a child that was refused a carrier, or that a release before 0.4.0 started.
   */
  workflows: string[];
  /** The name of an activity's carrier under the last workflow's. */
  activity?: string;
  /** In a watch, says that `activity` names the carrier of a child workflow. */
  child?: boolean;
  /** Asks the worker not to run the activity, but to succeed once its root is no longer suspended. It counts waits. */
  wait?: number;
  /** The result of the activity's last wait. */
  note?: string;
}

export function readLineage(headers: Headers): Lineage | undefined {
  const payload = headers[headerName];
  if (payload === undefined) return undefined;
  try {
    const lineage = defaultPayloadConverter.fromPayload<Lineage>(payload);
    if (typeof lineage.sealed === "string" && Array.isArray(lineage.workflows) && lineage.workflows[0]) return lineage;
  } catch {
    // The message below covers it.
  }
  const message = `the "${headerName}" header is damaged; start the workflow inside withParent`;
  throw ApplicationFailure.nonRetryable(message, "INVALID");
}

export function withLineage(headers: Headers, lineage: Lineage | undefined): Headers {
  return lineage ? { ...headers, [headerName]: defaultPayloadConverter.toPayload(lineage) } : headers;
}

/**
 * Returns the lineage of the workflow that was started with this one. A child that is given its parent's adds itself.
 * A run that continues or retries another has the same id, and so the same carrier.
 */
export function lineageAt(lineage: Lineage, workflowId: string): Lineage {
  const { workflows } = lineage;
  return workflows.at(-1) === workflowId ? lineage : { ...lineage, workflows: [...workflows, workflowId] };
}
